# An undo on a branch brings back an undone line

Area: Branches and review

**Found by** a tester of branches, who ran the same steps on main and on a branch. A removal was undone after the change that wrote one of its lines.

**Cause.** The reverse of a change knew of no other undo.

**Fix.** It is refused, and the hint says to make that file's change by hand. Just to leave such lines out would also lose those that they had replaced, which only main's ledger knows.

**Test.** `checks/bugs/tests/branches/undo-on-a-branch-brings-back-no-undone-line.py`.

**Cost.** Such an undo takes an edit by hand. An undo that was itself made on a branch [is not known](repeated-undo-of-merged-work-spares-a-later-removal.md).
