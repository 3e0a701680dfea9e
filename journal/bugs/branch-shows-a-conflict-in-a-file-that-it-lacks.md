# A branch hid a conflict in a file that it lacked

Area: Branches and review

**Found by** a tester of the gate. It was approved and tagged, but could not be submitted.

**Cause.** `changes` skipped notes and files with no view before it looked for a conflict.

**Fix.** It lists every conflict, under the path that `ogv conflicts` shows.

**Test.** `branches/branch-shows-a-conflict-in-a-file-that-it-lacks.py`.

**Cost.** None.
