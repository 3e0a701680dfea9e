# A damaged view hid conflicts from `--mine`

Area: The feed and the layout

**Found by** a tester of [the fix for refused writes](damaged-view-refused-a-write-for-good.md). One byte of a renewed key's grant was damaged in one node's view. `conflicts --mine` through another node gave 5 or 6 of 16, with no error.

**Cause.** A look-up of a grant that meets damage finds nothing, and its caller must check the catalog afterwards. `Catalog::of_same_key` did not, so the key seemed to have no older grants. A peer's call is not authenticated, so nothing else checked.

**Fix.** It checks, and the read goes to another node. So do the log's filter by author, the start of a watch of one's own work, and the gate's list of tests. Those were found by reading, and have no test.

**Test.** `checks/bugs/tests/feed/damaged-view-hides-no-conflict-of-mine.py`.

**Cost.** None.

**What is left.** By reading, the collector of notices also looks up grants with no check, so a running watch may miss a notice for a damaged grant.
