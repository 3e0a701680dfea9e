# Late work with a long row ends no node

Area: Branches and review

**Found by** a tester of the gate. A work of 300 bytes whose row named 16 million lines ended a node that had 2 GiB.

**Cause.** The check for displaced work listed each line of each row, once for each pair of edits.

**Fix.** It compares runs, which it gathers once for the late work.

**Test.** `checks/bugs/tests/branches/late-work-with-a-long-row-ends-no-node.py`.

**Cost.** None.
