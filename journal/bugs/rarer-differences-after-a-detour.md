# Rarer differences after a detour

Area: Undo

**Found by** the random tests of lines, on fresh seeds. All but the last row are from [the test of detours](a-detour-changes-a-later-decision.md). In three of those, the history without the detour was the wrong one.

| What showed | Cause | Fix |
|---|---|---|
| Undoing a kept edit left out its rival's line. | The edit had been held again, and the copy has other rivals. The line passed for the decider's own removal. | The original's rivals count too. |
| A second keep removed lines that the first had only put back, and a line that had been added beside them. | All that the first keep put in counted as its work, and later work was part of the clash with it. | Restored lines are no rival's. Later work is laid over the result. |
| A keep removed the rewrite of an entry. | The entry's undo counted as its withdrawal, though it was redone. | It does not, if the line was rewritten since. |
| The redo of a drop found "nothing left". | The edit equalled an undone one, and so seemed owed a copy. | It is not, if it was dropped after that undo. |
| `--all` in a list left a line that the held edit removes. | An undo had put it back beyond an entry. Only a keep looked there. | Both do. |
| An undo left a line that the rival had removed. | A removal passed its vote on through an undo that had been redone before. | Only while that undo stood. |
| A line came back on the other side of a later insertion. | After an undo and a redo, it no longer stuck to the line that had replaced it. | The trace remembers which that was. |
| A line came back on the other side of a kept one. | The kept edit's rival was traced only after a detour. | It always is. |
| A late edit in a list displaced a removal, and a line was there twice. | A merge had brought that line back without spending the removal's gap, which an entry had pushed down. | It spends the gaps past such entries. |

**What is not a bug.** If two lines stood together during the detour, a later undo keeps that order, as the manual promises. The test called that a difference. It now allows just that order, and what follows from it.

**Still open.**

- The redone undo of an entry still counts as a rival, so a keep can put the entry's old text back. No side shows that the undo was taken back.
- An undo can put lines on the other side of one that they have never stood beside.
- A keep that is shown an undone decision as its rival can replace lines that it spares without the detour. The manual allows that, but the test reports it if a line differs that is on none of the differing sides, as with seed 220005383.

**Test.** `the_histories_that_have_differed_agree` and `the_ended_stories_of_lists_pass` in `crates/client/tests/lines`, and the scripts `second-keep-spares-what-stands-beside-the-first.py` and `undo-of-a-kept-edit-is-the-same-after-a-detour.py`.
Expected to fail: `keep-spares-the-rewrite-of-a-redone-entry.py`, `undone-keep-puts-lines-back-the-same-after-a-detour.py` and `second-keep-is-the-same-after-an-undone-decision.py`.

**Cost.** An undo traces one more edit for each that a traced decision took. The budgets are unchanged.
