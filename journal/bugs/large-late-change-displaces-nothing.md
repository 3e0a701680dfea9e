# A large late change displaces nothing

Area: Branches and review

**Found by** a reader of the fix for late work. A late change of 10 MB took the path of a newer file.

**Cause.** A node gets such a change one work at a time, and let it pass so as to leave no half.

**Fix.** The client puts the node's question for all the works before it sends the first. The node puts it for all that are in the call, unless some are saved already.

**Test.** `checks/bugs/tests/branches/large-late-change-displaces-nothing.py`.

**Cost.** A read of the branch before a late change of several works.
