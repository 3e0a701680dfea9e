# A branch that was closed is not merged

Area: Branches and review

**Found by** a tester of the gate. `close` succeeded during a submit, and main then got the work.

**Cause.** The gate runs once, before the witnesses are asked.

**Fix.** After saving a close or a rejection, a node looks, and waits for the pending attempts at that branch. An attempt is saved before its own look, so one sees the other. The client then fails if the merge has landed. Until the close is answered, others may still read the branch as closed.

**Test.** `checks/bugs/tests/branches/branch-that-was-closed-is-not-merged.py`.

**Cost.** A close or a rejection takes two more looks.
