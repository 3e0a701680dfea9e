# An approval that was taken back answers a later one

Area: Branches and review

**Found by** a tester of the clients' fixes. My fix for repeated approvals had caused it.

**Cause.** The search passed over a newer rejection.

**Fix.** It stops at the key's newest review of that state.

**Test.** `checks/bugs/tests/branches/approval-that-was-taken-back-answers-no-later-one.py`.

**Cost.** None.
