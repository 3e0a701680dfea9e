# A land on a branch calls no own change another's

Area: Working copies

**Found by** a tester of working copies. `land --branch` said that others had changed the file that the copy had just landed on main.

**Cause.** Joining a branch forgot up to which cut the copy had looked.

**Fix.** It keeps that when it goes from main to a branch with no files.

**Test.** `checks/bugs/tests/branches/land-on-a-branch-calls-no-own-change-anothers.py`.

**Cost.** None.
