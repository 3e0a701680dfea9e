# Undoing a side that was kept at the second try restores its rival

Area: Undo

Found by a tester of the fixes to undo. A held edit was dropped, held again by an undo, and kept. Undoing it removed its line and restored none.

**Cause.** An earlier fix had the [ledger](../ledger-of-votes.md) count back only to its first target. A dropped edit has no step, so nothing was counted.

**Fix.** The count also reaches a decision that took a copy of a target. A copy that only removes lines or names the file has no line to show whose it is,
and such an undo found nothing to do. It is now known by the original that it names. At level 0 it names none.

**Test.** `checks/bugs/tests/undo/undo-of-a-side-kept-at-second-try-restores-its-rival.py`, and the two others there that are named for a second try.

**Cost.** An undo also reads the operations of the held removals and names that its trace has.
