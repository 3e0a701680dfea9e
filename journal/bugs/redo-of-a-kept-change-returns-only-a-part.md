# A redo of a kept change returns only a part

Area: Undo

**Found by** a tester of the final build, with the history check: seed 7101 and `regional` placement, though it needs no fault. **Still open.** A held change to two files
is kept, and that is undone. Somebody rewrites the rival's line that came back in one file. When the undo is undone, the change returns only in the other file. The result
names what it left.

**Cause.** Not traced to a line. An undo judges each file alone, and takes back what is left of it. That may be the right design, but the promise of whole changes makes
no exception for it.

**No fix was tried.** No fix of this release brought it: 0.2.0 does it too.

**Test.** [`redo-of-a-kept-change-is-whole.py`](../../checks/bugs/tests/undo/redo-of-a-kept-change-is-whole.py), which is marked as a known issue.
