# The pick of a restore makes an empty file

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. A redo was picked onto a release line that never had the file.

**Cause.** That of [the undo of a merged delete](undo-of-a-merged-delete-restores-the-whole-file.md).

**Fix.** To any file but its own, a restore counts as a create. So it also clashes with another file at its path, which it used to pass over.

**Test.** `checks/bugs/tests/branches/pick-of-a-restored-file-brings-its-lines.py`.

**Cost.** None.
