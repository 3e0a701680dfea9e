# The undo of a picked change leaves its new file

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. The pick had put that under the directory's old name.

**Cause.** The undo looked for the file at main's path.

**Fix.** For a change that the base lacks, it places new files as a pick does.

**Test.** `checks/bugs/tests/branches/undo-of-a-picked-change-deletes-its-new-file.py`.

**Cost.** None.
