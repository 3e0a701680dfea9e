# The undo of a merged delete restores an empty file

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. A branch wrote a file and then deleted it. After the merge, the undo of the delete gave the file without those lines.

**Cause.** A deleted file keeps its lines, so its restore seemed to change none, and the lines were taken from main. A merge does not bring main the lines of a file that it deletes.

**Fix.** The reverse starts from the lines that main had at the merge. Giving every restore its own lines [was wrong](pick-of-a-restore-keeps-the-release-lines-own-text.md).

**Test.** `checks/bugs/tests/branches/undo-of-a-merged-delete-restores-the-whole-file.py`.

**Cost.** None.
