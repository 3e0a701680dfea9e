# An undone line stays out when what displaced its removal is undone

Area: Undo

**Found by** the account of lines. A line was removed, and its writer undone. A stale edit that also removed it displaced the first removal, and undoing that edit brought the line back.

**Cause.** The ledger counts no undo from before its target, as the file at that moment already shows it. After a displacement it does not.

**Fix.** An earlier undo also counts if the target was signed before it, and removes a line of its targets that nobody has brought back since.

**Tests.** `checks/bugs/tests/undo/level-0-undone-line-stays-out-after-a-displacement.py`, and one in `crates/client/tests/lines/undo.rs`.

**On the way.** The first try counted every undo with a later stamp than the target. With a slow clock that reached undos which the target had seen, and the account failed twice in
two million steps (seeds 13759 and 13934): an undo left lines in, and did not restore a final newline.

**Cost.** None.
