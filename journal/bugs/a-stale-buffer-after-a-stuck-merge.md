# A stale buffer reverts a colleague after a stuck edit is merged

Area: Working copies

**Found by** a tester of connectors. The fix that it took back was ten lines from the markers.

**Cause.** A sync noted nothing for a file with a stuck or decided edit, since its user may choose the older side.

**Fix.** It notes what it does after markers on main: the old version with only the changes that met the user's.

**Test.** `checks/bugs/tests/copies/stale-buffer-after-merging-a-stuck-edit-reverts-nothing.py`.

**Cost.** None.
