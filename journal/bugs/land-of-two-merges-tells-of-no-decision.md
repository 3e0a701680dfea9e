# A land took its own withdrawal for somebody's decision

Area: Working copies

**Found by** a tester of the clients' fixes. A land replaced a held edit, and a new file whose path was taken. It failed with "somebody has just kept the held change".

**Cause.** One operation withdrew both: it dropped the edit, and deleted the new file. `was_kept` counted any operation that did more than drop as a decision to keep. The first guess was `was_placed`, which already knew a withdrawal by its message.

**Fix.** `was_kept` passes over a withdrawal in the same way.

**Test.** `checks/bugs/tests/copies/land-of-two-merges-tells-of-no-decision.py`.

**Cost.** At most one more read for each such operation.
