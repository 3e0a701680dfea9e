"""A cluster grows, and its first group is dissolved and removed. Those seats are put back on snapshots from before, and started.
Wrong: they confirm a write, which the cluster never gets. Right: they refuse it, or the cluster has it after `accept-loss`."""

# Known issue: If you start the removed seats of a dissolved group on snapshots from before it was retired, they can confirm writes that the cluster never gets. Delete the snapshots of nodes that you remove. [lost work]

from clusterlab import *

c, old, rest = revive_dissolved_seats(remove=True)
try:
    c.client("ada", old[0], timeout=30).land(ogv.create("late", "new\n"), message="Late")
except ogv.Error as error:
    verdict(True, error)
c.start(*rest)
until(lambda: c.is_ready(*rest), 60) or unset(c.status())
accepted = c.admin("accept-loss", "--yes", *PATIENT)
files = tree(c.client("ada", rest[0], timeout=60))
verdict("late" in files, files, accepted)
