# Late entry keeps its place in an undone rewrite

Area: Undo

**Found by** a tester of lines. A list entry can land in the wrong section if the rewrite it was based on is undone first. This is still open.

**Cause.** It has not been confirmed.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/undo/late-entry-keeps-its-place-in-an-undone-rewrite.py`.
