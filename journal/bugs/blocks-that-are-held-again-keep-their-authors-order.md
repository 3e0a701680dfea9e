# Blocks that are held again keep their authors order

Area: Decisions

**Found by** a review of the design. Keeping all, undoing that and keeping all again shuffled the blocks.

**Cause.** Blocks went by stamp, and all copies have their undo's.

**Fix.** An edit that writes no line of its own goes by the stamp of its lines' last writer.

**Test.** `checks/bugs/tests/decisions/blocks-that-are-held-again-keep-their-authors-order.py`.

**Cost.** None.
