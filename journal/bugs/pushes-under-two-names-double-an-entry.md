# Pushes under two names double an entry

Area: Git

**Found by** a tester of connectors. A commit and its child were pushed to main at once, and a list got the entry twice in 20 of 20 tries. So did a cherry-pick and its original.

**Cause.** Each looked for the other only before it saved its work, and the gate looks within one name.

**Fix.** A push with entries looks again after saving, so one at least sees the other. A push to main waits for every region to do so.

**Test.** `checks/bugs/tests/git/crossed-pushes-to-main-double-no-entry.py`, `checks/bugs/tests/git/pick-and-its-original-pushed-at-once-double-no-entry.py`, `checks/bugs/tests/git/cherry-picked-entry-is-there-once.py`.

**Cost.** Such a push makes its checks twice. Of two at once, both may be refused.
