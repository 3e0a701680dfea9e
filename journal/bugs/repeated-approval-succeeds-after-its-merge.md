# A repeated approval fails after its merge

Area: Branches and review

**Found by** a tester who checked clients' records. An approval was saved with no answer, the branch was merged on it, and the repeat said `not_found`.

**Cause.** A review is signed anew each time, which needs an open branch.

**Fix.** If the branch was merged in that state, the log is asked for this key's approval. That serves all four interfaces. Keeping reviews in the outbox would have let an old approval answer for one that follows a rejection.

**Test.** `checks/bugs/tests/branches/repeated-approval-succeeds-after-its-merge.py`.

**Cost.** A search of the reviewer's log, only when the branch has ended.
