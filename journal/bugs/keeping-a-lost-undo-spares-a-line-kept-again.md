# Keeping a lost undo spares a line that another decision has kept

Area: Undo

**Found by** the account of lines, with seed 10307, and by a tester of cuts. One side kept a line and undid that, and a rival decision kept it too. `--all` on what had lost took the line out, and left no conflict.

**Cause.** The held undo removes the line that its decision had placed, and the winner's line is the same one. The undo had only meant to hold it again, and that copy was settled as having nothing to add.

**Fix.** `--all` and `--merge` spare a line that the undo holds again, if a decision which the undo had not seen has put it in the tree. Keeping the undo's side alone still removes it, as that side shows.

**Tests.** `checks/bugs/tests/undo/keeping-a-lost-undo-spares-a-line-kept-again.py` and `line-kept-on-both-sides-of-a-cut-stays.py`.

**On the way.** Sparing the lines of a held decision that stands undone did not cover equal decisions, of which the loser is in no conflict. Sparing those of a copy that is kept with the undo
failed where the copy's own conflict had been decided first.

**Cost.** One more round trip to decide a conflict that has a decision in the tree.
