# A line returns when its rewrite and its kept delete are undone

Area: Undo

**Found by** a tester of clients. A rewrote a line, and B's delete of it was kept. After undoing both, the line stayed out, as "also removed" by the decider. Version 0.2 restored it.

**Cause.** The decision's removal of A's line counted as done for B only if that line was gone from the place of B's. The first undo had put it back.

**Fix.** The gaps beside a standing line count as its place too.

**Test.** `checks/bugs/tests/undo/line-returns-when-its-rewrite-and-its-kept-delete-are-undone.py`.

**Cost.** None that was measured.
