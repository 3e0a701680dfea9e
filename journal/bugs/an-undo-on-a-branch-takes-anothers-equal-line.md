# An undo on a branch takes another's equal line

Area: Undo

**Found by** a tester who replayed real pull requests. Two agents mended one bug with the same line, and the second was kept. An undo of the first, on a branch, removed the second's line.

**Cause.** There, the undo of a change of main is a merge of texts.

**Fix.** It is refused if it would take out a line by someone who wrote none of the undone ones.

**Test.** `undo/undo-on-a-branch-spares-a-kept-rivals-equal-line.py`.

**Cost.** None.
