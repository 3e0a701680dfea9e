# A change that fails over in a cut stays

Area: Whole changes

**Found by** a tester of claims. In a `regional` cut, a client lost its node after the claim was saved, and landed the change on the other side. At the heal it was voided, with all that was built on it.

**Cause.** The first side had an idle copy of the claim, and voided that.

**Fix.** If a group is out of reach, and the claim was saved outside the client's region or was signed by another process, the driver lists its edits in a second claim and publishes that. The other side has never had it.

**Test.** `checks/bugs/tests/whole/change-that-fails-over-in-a-cut-stays.py`.

**Still open.** A decision is never listed again, and a node cannot list the edits of a change that is posted over HTTP. This is known from the code, and no script shows it.

**Cost.** One more round trip and two more operations for such a change. Not measured.
