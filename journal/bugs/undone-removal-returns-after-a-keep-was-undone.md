# Undone removal returns after a keep was undone

Area: Undo

**Found by** a review of the design. An undo left a line out, and blamed an edit that had never removed it.

**Cause.** The undo of a keep put one line back and took another out, in one hunk. The ledger took that for a replacement, so whoever removed the one answered for the other.

**Fix.** The hunks of an undo of decisions pass on no votes.

**Test.** `checks/bugs/tests/undo/undone-removal-returns-after-a-keep-was-undone.py`.

**Cost.** None.
