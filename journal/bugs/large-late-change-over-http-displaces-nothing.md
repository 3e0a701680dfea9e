# A large late change over HTTP displaces newer work

Area: Branches and review

**Found by** reading [the fix for large changes](large-late-change-displaces-nothing.md). This is still open.

**Cause.** A node judges such a change by its first call, and lets the rest pass so as to leave no half.

**Fix.** None was tried.

**Test.** `checks/bugs/tests/branches/large-late-change-over-http-displaces-nothing.py`.

**Cost.** None.
