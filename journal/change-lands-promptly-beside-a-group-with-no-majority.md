# A change lands promptly beside a group with no majority

Area: Whole changes

**Found by** a tester of nodes. While a region's group had no majority, each of its clients' changes was listed again until its timeout.

**Cause.** [An earlier fix](change-that-lands-at-home-in-a-cut-stays.md). Each write went to the home node, which refused it, and then abroad, so every attempt seemed to have a twin.

**Fix.** A driver lists a change again at most twice for that reason.

**Test.** `checks/bugs/tests/whole/change-lands-promptly-beside-a-group-with-no-majority.py`.

**Still open.** That script showed the same delay in 1 of 11 runs with the fix, and is marked. The likely cause is the other loop: a `Publish` that takes over 4 s to get past the home node is given up, and listed again.

**Cost.** Two needless attempts there. A third that really reaches both sides of a cut can be voided at the heal.
