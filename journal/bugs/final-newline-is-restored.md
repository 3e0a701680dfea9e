# An undo restores a final newline

Area: Undo

Found by a tester of undo. A took away the final newline, B appended, and both were undone. The newline stayed away.

**Cause.** The trace forgot the form that A had removed as soon as B's edit brought back one like it.

**Fix.** The earlier form of a line stays in the trace, just above the line.

**Test.** `checks/bugs/tests/undo/final-newline-is-restored.py`.

**On the way.** Nothing failed.

**Cost.** One more entry in a trace for each change of ending.
