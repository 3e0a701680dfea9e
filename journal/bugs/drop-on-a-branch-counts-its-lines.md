# A drop on a branch counts its lines

Area: Branches and review

**Found by** a tester of clients. The result said that 0 lines were dropped.

**Cause.** The count was never worked out on a branch.

**Fix.** It is the number of lines that the dropped edit writes and credits to no other. The undo of a merged decision gives that too.

**Test.** `checks/bugs/tests/branches/drop-on-a-branch-counts-its-lines.py`.

**Cost.** None.
