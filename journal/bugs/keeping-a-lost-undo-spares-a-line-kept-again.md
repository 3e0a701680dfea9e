# Keeping a lost undo spares a line that another decision has kept

Area: Undo

**Found by** the account of lines, with seed 10307, and by a tester of cuts. One side kept a line and undid that, and a rival decision kept it too. `--all` on what had lost took the line out, and left no conflict.

**Cause.** The held undo removes the line that its decision had placed, and the winner's line is the same one. The undo had only meant to hold it again, and that copy was settled as having nothing to add.

**Fix.** `--all` and `--merge` spare a line that the undo holds again, if a decision which the undo had not seen has put it in the tree. Keeping the undo's side alone still removes it, as that side shows.

**Tests.** `checks/bugs/tests/undo/keeping-a-lost-undo-spares-a-line-kept-again.py` and `line-kept-on-both-sides-of-a-cut-stays.py`.

**On the way.** Sparing the lines of a held decision that stands undone did not cover equal decisions, of which the loser is in no conflict. Sparing those of a copy that is kept with the undo
failed where the copy's own conflict had been decided first.

**Two more ways to the same loss.** The check on real input met one, and excused it. The fix knew only the copies in the undo's own operation, but an undo signs apart all but one of a file's.
It also knew only a keep that was the undo's rival, and a plain edit may have held the undo first. Now a line is also spared if any operation of the undo holds it again, and no open conflict has it any more.
The test is `keeping_all_of_a_held_undo_spares_the_lines_that_were_kept_again`. A merge tool is still shown the removal.

**And a third.** `--all` on the held undo spared the lines. That decision was undone, and `--all` on the copy of the held undo took them out, as the copy's own undo held no lines again.
A copy is now followed back to its first original. One step was not enough: in a held change, a copy of a copy names only the last. The test is `keeping-a-lost-undo-a-second-time-spares-its-lines.py`.

**Cost.** One more round trip for `--all` or `--merge`, if the conflict has a decision in the tree or a held edit removes a line that still stands. A held undo of several operations takes a look at the log too.
