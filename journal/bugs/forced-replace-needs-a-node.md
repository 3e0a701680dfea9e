# A forced replace needs a node

Area: Backups

**Found by** a tester of the fixes to backups and claims. With no node up, `cluster replace --force` wrote a far newer version of a stale layout into the directory, which
no node would take.

**Cause.** The fix for [the last seat](forced-replace-reaches-the-last-seat.md) fell back on the directory's layout.

**Fix.** It fails, and changes nothing, unless some node tells it the layout.

**Test.** `checks/bugs/tests/backups/forced-replace-needs-a-node.py`.

**Cost.** Some node must be running at an address that the directory knows.
