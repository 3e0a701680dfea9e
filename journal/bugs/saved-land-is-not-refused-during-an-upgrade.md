# A saved land is not refused during an upgrade

Area: Backups

**Found by** a tester of the operator's tools. Version 0.3 had saved a land, and not confirmed it. Sent again before `cluster upgrade`, it got the final `forbidden`. Its working copy signed it anew, and its lines could land twice.

**Cause.** The node could not drive the change at the old level, and acknowledged it as plain history. The client took that for another key's change.

**Fix.** The node answers `not_confirmed`, and names `cluster upgrade`.

**Test.** `a_saved_claim_is_not_confirmed_until_the_level_lets_it_land`, in `crates/node/tests/admission`. The tester's script needs the binary of 0.3, so CI does not run it.
With 0.3.0 built from `78913fd`, an upgrade to 0.4.0 gave `forbidden` and doubled the line in 3 runs of 3. With the fix, 3 of 3 gave `not_confirmed`, kept the land, and had the line once after its held change was decided.

**Cost.** None.
