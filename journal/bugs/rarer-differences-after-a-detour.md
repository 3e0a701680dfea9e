# Rarer differences after a detour

Area: Undo

**Found by** the random tests of lines, on fresh seeds. All but the last three rows are from [the test of detours](a-detour-changes-a-later-decision.md). In four of those, the history without the detour was the wrong one.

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
| The same, after a keep of an edit that had been held again. | The lines that the keep replaced were placed by where the kept line had been before. | A decision gives such a line its place anew. |
| A keep brought back a line that a third author had removed. | Two rivals tied, and their ids chose the one to compare with. | The one that lacks fewer of its lines is taken. |
| An undo restored a line that a kept edit had replaced too. | That edit was older than the undone one, and its decision lay apart, so neither was traced. | A later decision is traced by its edits' lines too. |
| A late edit in a list displaced a removal, and a line was there twice. | A merge had brought that line back without spending the removal's gap, which an entry had pushed down. | It spends the gaps past such entries. |
| With a slow clock, a redo put a line above an entry that it had stood below. | The entry was not traced, so only its stamp said when it came. | The writer of the line above a gone one is traced. |
| A redo gave a link's target a newline. | An earlier redo was held, but counted as landed, since its drop repeated another. | It does not count if any of its edits there is held. |

**What is not a bug.** If two lines stood together during the detour, a later undo keeps that order, as the manual promises. The test called that a difference. It now allows just that order, and what follows from it.

**Two that were mended later.**

- The redone undo of an entry counted as a rival, so a keep put the entry's old text back. The first try looked for the redo among the rivals, and it is not one. Now the removal of an entry that stands within the kept edit's hunk is no part of the contest.
- The undo of a new file leaves its lines in the deleted file. If a kept rewrite restored that, the rewrite's undo brought them back. It now takes them back on the first undo's behalf, so they return if that is redone.
  The first try also deleted the empty file, and the redo then found nothing to do. So the file stays.

**Still open.**

- If the rival stood intact, a line that was added within its block passes for the decider's own removal, and an undo leaves it out: `undo-of-a-kept-edit-restores-a-line-within-its-rivals.py`. No fix has been tried.
- A keep that is shown an undone decision as its rival can replace lines that it spares without the detour. The manual allows that, but the test reports it if a line differs that is on none of the differing sides, as with seeds 220005383 and 340009349.

**Test.** `the_histories_that_have_differed_agree` and `the_ended_stories_of_lists_pass` in `crates/client/tests/lines`, and the scripts `second-keep-spares-what-stands-beside-the-first.py`, `redo-of-a-kept-link-is-a-link.py` and `undo-of-a-kept-edit-is-the-same-after-a-detour.py`.
For the later two, `keep-spares-the-rewrite-of-a-redone-entry.py` and `undone-files-lines-stay-out-when-a-kept-rewrite-is-undone.py`. One more was [mended later](undone-decision-passes-for-a-rival.md).

**Cost.** An undo traces one more edit for each that a traced decision took. The budgets are unchanged.
