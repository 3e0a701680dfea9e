# A line returns in order with its old neighbours

Area: Undo

**Found by** the account of lines, in which it was the commonest failure. A merge by hand put a removed line's neighbours back further on, and an undo put that line above both.

**Cause.** A line passed only neighbours that were right beside its gap and were known to have come since. Any other line stopped it.

**Fix.** With [the latest edits](undo-sees-the-latest-edits.md) traced, the undo knows when each line was in the file, and where. Two lines that were only ever seen in one order
must keep it. It sorts each stretch in which the old places would break that. If no order suits all, it disregards lines that someone has moved, and after that it leaves the line out and says so.
This replaces the walk from the gap, and the rule for one writer's lines.

**Tests.** `checks/bugs/tests/undo/line-returns-in-order-past-later-lines.py`, and one in `crates/client/tests/lines/undo.rs`.

**The account's check was wrong in one case.** It forgets a line's order while the line is held, as a decision then gives it its place. It went by words, so it did not
forget a held line whose word an equal edit had put in the tree. It now goes by the line's edit there.

**Cost.** An undo that restores lines sorts the file's lines once. Past 16 million pairs of blocks, lines keep their old places. The time was not measured.
