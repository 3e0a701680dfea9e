# Late entry keeps its place in an undone rewrite

Area: Undo

**Found by** a tester of lines. A list entry can land in the wrong section if the rewrite it was based on is undone first.

**Cause.** The undo's lines all hang on the first that they replace, and so stand above an entry that hangs on a later one.

**Fix.** It is [that of a restored section](late-entry-stays-below-lines-that-were-removed-and-restored.md), with the same limits and cost. Where lines came back line for line, the entry keeps its number among them.

**Test.** `checks/bugs/tests/undo/late-entry-keeps-its-place-in-an-undone-rewrite.py`.
