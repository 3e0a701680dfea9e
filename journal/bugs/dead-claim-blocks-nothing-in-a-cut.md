# A dead claim blocks nothing in a cut

Area: Whole changes

**Found by** a tester of clusters. In a `regional` cut, a dead client's claim blocked its lines until the heal.

**Cause.** A node voided a claim only after hearing from every group.

**Fix.** A cut-off region voids the claims that its own groups have saved, after 4 s of silence.

**Test.** `checks/bugs/tests/whole/dead-claim-blocks-nothing-in-a-cut.py`.

**Cost.** A driver that has moved to the other side and publishes there finds its change held after the heal.
