# A decision or a posted change that fails over in a cut stays

Area: Whole changes

**Found by** reading what [an earlier fix](change-that-fails-over-in-a-cut-stays.md) left open. With `regional` placement, one that had been sent to both sides of a cut landed on one, and was voided at the heal by the other.

**Cause.** Only an author's ordinary change was listed again in a claim that the other side never had.

**Fix.** So is a decision, whose first attempt is withdrawn. A node does it for a claim that it drives, which its key could always sign. So does a process that sends another's change again, but it leaves the first attempt to the nodes, as that may be published.

**Tests.** `checks/bugs/tests/whole/decision-that-fails-over-in-a-cut-stays.py`, and `posted-change-that-fails-over-in-a-cut-stays.py` beside it.

**Cost.** While a group is out of reach, one more round trip and two more operations for such a change. Not measured.

**Since then** [nodes drive every claim](../witnesses.md), and the first of those tests has gone.
