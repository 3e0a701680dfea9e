# A change that fails over in a cut stays

Area: Whole changes

**Found by** a tester of claims. In a `regional` cut, a client lost its node after the claim was saved, and landed the change on the other side. At the heal it was voided, with all that was built on it.

**Cause.** The first side had an idle copy of the claim, and voided that.

**Fix.** If a group is out of reach, and the claim was saved outside the client's region or was signed by another process, the driver lists its edits in a second claim and publishes that. The other side has never had it.

**Test.** `checks/bugs/tests/whole/change-that-fails-over-in-a-cut-stays.py`.

**Mended later.** [A decision or a posted change](decision-or-posted-change-that-fails-over-stays.md), [a claim that was sent both ways](change-that-lands-at-home-in-a-cut-stays.md), and [a `Publish` that fails over](change-published-beyond-a-cut-stays.md).

**Cost.** One more round trip and two more operations for such a change. Not measured.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
