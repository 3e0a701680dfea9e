# A repeated undo takes back another's removal

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. After an undo, Bob removed the same line and file. A second undo brought both back.

**Cause.** Such an undo is a three-way merge of the reverse, which does not ask who made the tree as it is.

**Fix.** It leaves out each file in which an undo of main that still stands lists the target. The undo of a merged work now lists the files that it renames too. A file that another change has deleted stays so, and is named under `left`.

Work lists no targets, so an undo that was made on the branch is known by its lines: an edit that stands there has brought back one that the change removes (`repeated-undo-on-a-branch-spares-a-later-removal.py`).

**Test.** `checks/bugs/tests/branches/repeated-undo-of-merged-work-spares-a-later-removal.py`.

**Cost.** A read of the undos since the target.
