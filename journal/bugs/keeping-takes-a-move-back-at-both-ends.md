# Keeping a side takes its rival's move back at both ends

Area: Decisions

**Found by** following a lead of a tester. Ada and Git moved one line to different places. Git's side was kept, and the file had the line twice.

**Cause.** Keeping replaced only the stretch that the line had left, and Ada's insertion was another stretch. It was so for any two authors. A contest at the other end lost the line instead.

**Fix.** A rival's stretch is taken back too if it does nothing but move lines into or out of the contested ones, and one of those lines is in the file only once.
What others have since written in that stretch stays: the two are merged by the identity of their lines. An undo of the kept edit takes back both ends too.

A block that has other lines too is spared on purpose. A function that was extracted from the contested lines would otherwise lose its body. So a line that both sides moved in among new lines of their own is still there twice.

**Test.** [`keeping-gits-reorder-doubles-no-line.sh`](../../checks/bugs/tests/git/keeping-gits-reorder-doubles-no-line.sh), [`keeping-a-move-doubles-no-line-beside-a-later-edit.py`](../../checks/bugs/tests/decisions/keeping-a-move-doubles-no-line-beside-a-later-edit.py),
[`keeping-takes-back-the-moves-of-several-rivals.py`](../../checks/bugs/tests/decisions/keeping-takes-back-the-moves-of-several-rivals.py), and `crates/edit/tests/cases/reorder.rs`.

**On the way.** A wider version lost lines in three ways, which a tester of these fixes found.

- It took the other end back although a third author had written there, and removed those lines too.
- An undo of the kept edit made the rival's removal again, but not its insertion. The ledger now counts a decision's removal of the rival's lines as done for the kept edit, unless the decider wrote lines too.
- It had `--all` leave out the held copy of a line that both had moved. An undo of the other move then removed the line altogether. That part was taken out again.

Their scripts are `keeping-a-side-spares-lines-at-a-moves-other-end.py`, `undo-of-a-kept-edit-loses-no-moved-line.py` and `undo-of-one-of-two-moves-loses-no-line.py`.

The first fix then left the other end alone if anyone had written there, or if there were several rivals. A random generator on the real binary kept one side of 833 conflicts full of moves:

| | A line twice | A line in neither place |
|---|---|---|
| The first fix | 156 | 40 |
| Later lines are merged in | 107 | 37 |
| Every rival's move is taken back | 53 | 20 |

No case got either fault anew, and nor did its undo. A trace names only one rival of a held edit, so an undo now also counts any edit that had removed a line which the decision put back or removed too.

What is left is a stretch with other changes of the rival's, and a line that someone who is no rival has moved since. Putting single lines back into such a stretch was weighed.
Only their text ties them to the move, so it would put a stray `return` into someone's rewrite, outside what was shown. The result does name whose lines it removed.
One script shows [the doubled line](../../checks/bugs/tests/decisions/keeping-a-move-doubles-no-line-in-a-rewrite.py), and one [the lost one](../../checks/bugs/tests/decisions/keeping-a-side-loses-no-line-moved-out-of-a-rewrite.py). Both pass since [a decision judges each moved line](../moved-lines-in-a-decision.md).

**Cost.** A decision counts the file's lines. Not measured.
