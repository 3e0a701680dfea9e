# A merge tool puts no markers in the tree

Area: Decisions

**Found by** a tester of earlier fixes. A merger in a pipeline exited with 0, and `decide --tool` landed its conflict markers.

**Cause.** A tool's result was checked only for being blank or short.

**Fix.** It is also refused if it has more lines of markers than the two sides together.

**Test.** `checks/bugs/tests/decisions/merge-tool-puts-no-markers-in-the-tree.py`.

**Cost.** None.
