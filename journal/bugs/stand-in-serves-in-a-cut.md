# A stand-in serves in a cut

Area: The feed and the layout

**Found by** the simulator. In a `regional` cut with the region's copy down, a stand-in's view stalled.

**Cause.** It asked only earlier stand-ins for packs, and a later one had them. A pack that only another pack named was never fetched.

**Fix.** A fetch asks every stand-in, and a view fetches what its waiting packs rest on.

**Test.** `a_stand_in_gets_a_pack_from_a_later_one_in_a_cut` in `crates/sim/src/stories/feeds.rs`.

It fails with either half of the fix taken out.
The first test replayed the seed that had failed. Any change to the nodes' messages makes a seed play another run, so that passed by chance, and was replaced. [A restart in a cut](node-restarted-in-a-cut-serves.md)
tests the same fetches on real processes.

**Cost.** Up to three more calls for a fetch that fails.
