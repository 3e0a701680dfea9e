# A change is whole after a missed notice

Area: Whole changes

**Found by** a tester of clusters. After a `regional` heal with some nodes down, changes stayed split for good.

**Cause.** A node acted only on a notice, and gave up after 2 s.

**Fix.** Nodes keep a set of files in which a change may be split, and look at each until that succeeds. After a start or a heal they add every file with a conflict.

**Test.** `checks/bugs/tests/whole/change-is-whole-after-a-missed-notice.py`.

**Cost.** Three listings of the open conflicts by each node after a start or a heal, and one outline for each file with a new conflict, with `regional` placement only.
Not measured.

**Since then** [nodes drive every claim](../witnesses.md), and this scene cannot arise. Its test has gone.
