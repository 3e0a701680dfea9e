# A conditional change lands when its region stops answering

Area: Whole changes

**Found by** a tester of nodes. An `if_unchanged` change was never confirmed once its client had lost the region that saved its claim.

**Cause.** [Other regions refused its `Publish`](change-published-beyond-a-cut-stays.md), and such a change is never listed again.

**Fix.** Any region takes that `Publish`, as before. It needs word of every group, so none is taken during a cut.

**Test.** `checks/bugs/tests/whole/conditional-change-lands-when-its-region-stops-answering.py`.

**Cost.** If a cut begins just after another region has taken it, the claim's own can still void it.
