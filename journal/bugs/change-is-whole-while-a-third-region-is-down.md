# A change is whole while a third region is down

Area: Whole changes

**Found by** a tester of clusters. With `regional` placement, a change that lost at a heal stayed partly in the tree while any replica group was down.

**Cause.** The [fix for a partial backlog](winner-of-a-cut-is-not-voided.md) made a node judge only at a complete `latest`, and sweep only once it had heard every group.

**Fix.** A node judges once the set of unheard groups has been the same for 3 s, and no more of their work is arriving. It sweeps whenever that set changes.

**Test.** `checks/bugs/tests/whole/change-is-whole-while-a-third-region-is-down.py`.

**Cost.** A node also sweeps when a cut begins. A change can be voided for a rival that later work of a region which is down would have beaten. Not measured.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
