# A limited key cannot keep its own side on a branch

Area: Branches and review

**Found by** a tester of the fix for [half a change on a branch](change-on-a-branch-lands-whole.md), before any release had it. A key that may only write `docs` was refused a keep there, as the held change also had a file in `src`.

**Cause.** The keep gave up the rest of the held change, whatever the key's limits.

**Fix.** That fix is undone, so a decision on a branch is about one file.

**Test.** `checks/bugs/tests/branches/limited-key-drops-an-edit-of-its-own-file.py`.

**Cost.** The older bug is open again.
