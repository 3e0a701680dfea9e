# A repeated approval with no state fails after its merge

Area: Branches and review

**Found by** a tester of the clients' fixes. The fix for repeated approvals missed it.

**Cause.** The search needed a state.

**Fix.** It takes the merged one.

**Test.** `checks/bugs/tests/branches/repeated-approval-with-no-state-succeeds-after-its-merge.py`.

**Cost.** None.
