# A large late change over HTTP displaces newer work

Area: Branches and review

**Found by** reading [the fix for large changes](large-late-change-displaces-nothing.md).

**Cause.** A node judges such a change by its first call, and lets the rest pass so as to leave no half.

**Fix.** A call that only begins a late change is refused if the branch has newer work. In one call, the change is judged exactly. To refuse only the part that displaces would leave the earlier parts stuck in conflicts. To have the node close those could take away work that another node had just acknowledged.

**Test.** `checks/bugs/tests/branches/large-late-change-over-http-displaces-nothing.py`.

**Cost.** Such a call is refused even if the rest would displace nothing. A change whose first part came in time is still completed, however late.
