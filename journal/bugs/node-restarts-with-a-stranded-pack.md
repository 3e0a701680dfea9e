# A node restarts with a stranded pack

Area: The feed and the layout

**Found by.** A tester of the core, by reading.

**How it showed.** A node that was restarted in a cut-off `regional` region never served until the heal.

**Cause.** It waited for its view to apply all that it knew of, including a [stranded pack](cut-off-region-writes-with-a-stranded-pack.md) in its own store.

**Fix.** After 2 s without word of every group, it needs only what the groups in reach and the seats' views have. It waits for the other packs for as long as each second brings some of them.

**Test.** `feed/node-restarts-with-a-stranded-pack.py`, which failed in its fourth cut without the fix.

**Cost.** Such a start takes some seconds more than a usual one. Not measured.
