# Lines that were undone stay out

Area: Undo

Found by a tester of undo. A added two lines, and B deleted one. Undoing A and then B brought A's line back.

**Cause.** Nothing recorded that A had been taken back.

**Fix.** In [the ledger](../ledger-of-votes.md), the undo of a line's writer outvotes all that came before it.

**Test.** `checks/bugs/tests/undo/undone-lines-stay-out.py`, and the random undos in `crates/client/tests/lines/stacked.rs`.

**On the way.** An undo may have nothing to change in a file, so its list cannot live in that file's edits.

**Cost.** None beyond that of [the ledger](../ledger-of-votes.md), and not measured apart from it.
