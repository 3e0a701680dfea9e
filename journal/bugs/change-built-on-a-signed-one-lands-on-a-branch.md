# Work on a branch keeps its order, and lists what it left

Area: Clients

**Found by** a tester of clients. A change built on a signed one was held half of the time, and `left` lacked the places that `every=True` had missed.

**Cause.** Each `on` counted works by itself. Signing for a branch dropped the texts that were sought.

**Fix.** The session keeps the count for each branch, and the result looks for those texts as on main.

**Test.** `checks/bugs/tests/clients/change-built-on-a-signed-one-lands-on-a-branch.py`, `checks/bugs/tests/clients/result-on-a-branch-lists-what-it-left.py`.
