"""With `regional` placement, the west is cut off. Ada closes a branch in the east, and Bob then lands on it in the west.
Wrong: after the heal, the branch is open again, with just his edit. Right: it stays closed, and Bob is told.
"""

# Known issue: If you land on a branch in a cut-off `regional` region, and it was closed elsewhere, it opens again with just your work. Close it again. [broken promise]

from clusterlab import *

confine()
c = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.start_branch("b"), bob.latest()
cli("cluster", "cut", c.dir, "west")
until_apart(ada, bob)
ada.close_branch("b")
with contextlib.suppress(ogv.Error):
    bob.on("b").land(ogv.create("f", "f\n"), message="Add")
cli("cluster", "heal", c.dir)
until_healed(ada, bob)
verdict(ada.branch("b").status == "closed", ada.branch("b").status)
