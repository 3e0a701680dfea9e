# A stand-in serves in a cut

Area: The feed and the layout

**Found by** the simulator. In a `regional` cut with the region's copy down, a stand-in's view stalled.

**Cause.** It asked only earlier stand-ins for packs, and a later one had them. A pack that only another pack named was never fetched.

**Fix.** A fetch asks every stand-in, and a view fetches what its waiting packs rest on.

**Test.** `checks/bugs/tests/feed/stand-in-serves-in-a-cut.sh`.

The seed no longer fails, but any change to the nodes' messages would have that effect, so it is weak evidence. [A restart in a cut](node-restarted-in-a-cut-serves.md)
tests the same fetches on real processes.

**Cost.** Up to three more calls for a fetch that fails.
