# An undo keeps the order of lines where the final newline is missing

Area: Undo

Found by a tester of undo. In a file with no final newline, two deletes and one undo gave `1 3 2`.

**Cause.** A line that lost its newline counted as another line, so the removed line was put above it.

**Fix.** The trace matches lines by identity alone, whatever their endings.

**Test.** `checks/bugs/tests/undo/order-holds-with-no-final-newline.py`, and the random undos in `crates/client/tests/lines/stacked.rs`.

**On the way.** The random undos met it within 300 histories.

**Cost.** None.
