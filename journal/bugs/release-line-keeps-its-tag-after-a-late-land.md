# A late land turned a release line into a branch of main

Area: Branches and review

**Found by** a tester of branches. A tag on the line then had main's unreleased work.

**Cause.** A work took its number and its base from the branch as its session had last read it, and no node checked either. The work with the lowest number gives the branch its base.

**Fix.** The client reads the branch again before it signs. A node refuses work whose number shows that it has missed an act, if the branch is now closed or has another base. A node that has not yet heard of the close or the new start still takes such work.

**Test.** `checks/bugs/tests/branches/release-line-keeps-its-tag-after-a-late-land.py`

**Cost.** One more call for each land on a branch, and a read of the branch at the node, so saving work needs a view of the branch's shard.
