# Undos had no place, or no record, in some files

Area: Undo

**Found by** the account of lines, with seeds 40422, 40015, 10246 and 10348, and by plain use.

| Fault | Rule |
|---|---|
| An undo that left a file alone was placed there by its stamp, so a clock that went back reordered it. | It leaves an edit that does nothing. That is no reason for a claim, and the undo still counts only if it has applied in a file that it changes. |
| In a file that a decision had made of a held one, undos listed no target. Any undo that emptied it deleted it. | They list the credited writers, and only an undo of those deletes it. The first half alone had made one story worse. New keeps [make no such file](adopting-a-held-changes-files.md). |
| The copy of a displaced undo was counted out of order. | A line stays out while the undo of its writer that last removed it stands. |
| A redo made a link of lines that had to stay. | A file is a link again only if nothing was left. |
| Three stories of level 0 went wrong in their last step, even at level 5. | An undo of format 1 cannot be undone in a restored file. This also refuses one story that came out right, whose edit stays held. |
| An undo took back half of a rename, and succeeded. | `undo OP` refuses to split a change, unless it is given paths. |
| A mistyped path was reported as "undone already". | A path that matches nothing is refused by name. |

**Why refuse half.** Another exit status would help only the command line, and only after the tree was broken. Holding the undo would open a conflict for what may be a slip.
Paths were already the way to ask for a part, in every interface. An undo by author or label is not refused, since one rewritten line would stop all of it.

**Credits.** In format 3 a credited line may gain or lose a byte-order mark. The trace then took the two for one line, so an undo could not have restored the mark: it now compares marks as it does endings.
A credit of no lines names the author of an empty file.

**The account** took seed 11031 for a swap. A merge by hand had put a line's two neighbours the other way round, so no place was right, and Git gives the same one.
It now exempts just a line that returns from between such a pair, and just beside those two.
