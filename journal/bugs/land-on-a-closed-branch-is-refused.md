# A late land opened a closed branch again

Area: Branches and review

**Found by** a tester of branches, who landed five seconds after the close.

**Cause.** A work took its number and its base from the branch as its session had last read it, and no node checked either.

**Fix.** The client reads the branch again before it signs. A node refuses work whose number shows that it has missed an act, if the branch is now closed or has another base. A node that has not yet heard of the close or the new start still takes such work.

**Test.** `checks/bugs/tests/branches/land-on-a-closed-branch-is-refused.py`

**Cost.** One more call for each land on a branch, and a read of the branch at the node, so saving work needs a view of the branch's shard.
