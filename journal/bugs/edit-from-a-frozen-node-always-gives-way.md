# A node that wakes hands no stale edit to a hub

Area: Whole changes

**Found by** a tester of claims. About one time in twelve that a node froze under load, some of its edits displaced later work for good.

**Cause.** In a failed run, those edits were in one pack of another node, sealed after the wake, so they did not look late. The packer asked whether it had frozen, and then whether it could seal. After a freeze between
the two, the other seats look silent, and it hands the edit to a hub. That last step is inferred from the code.

**Fix.** It asks in the other order.

**Wrong guesses.** That a stale edit shared a pack with a fresh one, and that a retry had made a second copy. Reading at each pack's token showed neither.

**Test.** `checks/bugs/tests/whole/edit-from-a-frozen-node-always-gives-way.py`. It is a race, and failed in 3 of 4 runs without the fix.

**Mended later.** An edit that was [already queued for a hub](handed-edit-is-not-sealed-after-a-freeze.md), and a [late edit of a list](late-edit-of-a-list-gives-way.md).

**Cost.** None.
