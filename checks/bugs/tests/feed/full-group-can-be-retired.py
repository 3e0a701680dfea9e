"""Input: two groups, and the disks of group 0 are full. The admin runs `cluster retire --group 0`, which is "as when its disks are
full", and which is the advice for OgvDiskFull too. It needs mount namespaces.
Without the fix: a seat with a full disk cannot write `ballot`, so it casts no vote, and no layout can be chosen: no retire, add or rebalance.
(With group 1 full instead the vote passes. Its nodes cannot save the layout, so they keep the old one, and their `latest` is incomplete.)
Right: the group is retired."""

from clusterlab import *

c = Cluster("--nodes", "6")
c.fill({"a": "old\n"})
seats = [name for name, node in c.status().items() if node["group"] == 0]
small_disks(c, *seats)
fill_disk(c, *seats)
status, answer = c.admin("retire", "--group", "0", "--timeout", "10")
verdict(status == 0, answer)
