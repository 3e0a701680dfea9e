# A client works on in a partition after a change that the home saved

Area: Whole changes

**Found by** a story in the simulator, which was then changed to avoid it. A `regional` region was cut off just after the home had saved its client's change. Every call of that client failed with `behind` until the heal.

**Cause.** The home's answer overtook its pack, so the client got a token that its region could not serve.

**Fix.** The node that passes on the answer first waits until it has applied that token. If it cannot, the change is "not confirmed", and the client's token stays as it was.

**Test.** `a_client_works_on_if_its_region_is_cut_off_just_as_its_change_has_landed` in `crates/sim/src/stories/claims.rs`. The first story is as it was again.

**Cost.** Outside the home, such a change is acknowledged once the region's copy has synced it. Its client waited for that anyway, to read the outcome.
