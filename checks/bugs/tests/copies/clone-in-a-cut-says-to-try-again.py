"""The west is cut off, and Ada lands a new directory in the east. Bob clones just that directory in the west.
Wrong: it exits with 1, as "the repository has nothing" there, after a read that it calls incomplete. So does `cat`.
Right: each exits with 75, so that a script tries again. CONTROL=1: the cut has healed."""

from clusterlab import *

confine()
c = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
c.fill({"old": "old\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
c.admin("cut", "west")
until_apart(ada, bob)
ada.land(ogv.create("new/f", "new\n"), message="Add")
if CONTROL:
    c.admin("heal"), until_healed(ada, bob)
options = {"who": "bob", "env": {"OGV_HOME": str(ROOT / "bobs-home"), "OGV_URL": c.url("west-1")}}
statuses = {
    "clone": execute("clone", c.url("west-1"), ROOT / "copy", "--only", "new", **options).returncode,
    "cat": execute("cat", "new/f", **options).returncode,
}
verdict(set(statuses.values()) <= {0, 75}, statuses)
