# A node that restarts in a cut serves

Area: The feed and the layout

**Found by** the simulator. With `regional` placement, a node that restarted in a cut never served while the region's copy was down.

**Cause.** It waited to hear from a holder of every group, asked only earlier stand-ins, and never fetched a pack that only another pack named.

**Fix.** After 2 s it goes by what the region's seats have. It asks every stand-in, and fetches what waiting packs rest on.

**Test.** `checks/bugs/tests/feed/node-restarted-in-a-cut-serves.py`.

**Cost.** None was measured.
