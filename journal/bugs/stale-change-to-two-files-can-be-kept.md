# A stale change to two files cannot be kept on a branch

Area: Branches and review

**Found by** a tester of the fixes for stale edits. A rival changed both files, and the author read the uncontested one again before landing. The conflict showed neither side, and a keep was refused.

**Cause.** The version that a stuck edit was made on is the branch at the cut of its read, with the later work that it builds on. That was followed through every file of the work. The file that was read again named the rival, so the rival's edit of the contested file came along, and the stuck edit did not fit its own version. A working copy's version of a file is found in the same way.

**Fix.** `with_later_work` follows only the edits of the files that are asked about.

**Test.** `checks/bugs/tests/branches/stale-change-to-two-files-can-be-kept.py`.

**Cost.** None.
