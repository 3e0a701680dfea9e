"""Input: an admin runs `ogv key revoke cluster`, on the entry that `key list` shows for the nodes, and then does what
the alarm says: `ogv cluster upgrade`.
The bug was: the revocation is taken. From then on no stale edit can be saved, no HTTP change to several files can land, and
a dead client's claim is never voided. `cluster upgrade` reports success and mends nothing, as the key is fixed for the cluster.
Right: the revocation is refused, or `cluster upgrade` repairs it."""

from clusterlab import *

c = Cluster("--nodes", "1", "--regions", "1")
c.fill({"f": "old\n"})
cli("cluster", "upgrade", c.dir)
print("revoke: ", run("key", "revoke", "cluster", "--url", c.url()))
print("upgrade:", c.admin("upgrade"))
ada, bob = c.client("ada"), c.client("bob", timeout=8)
seen = bob.read("f")
ada.land(ada.read("f").write("ada\n"), message="first")
try:
    verdict(bob.land(seen.write("bob\n"), message="stale").held, "the stale edit is saved, and held")
except ogv.Error as error:
    verdict(False, f"a stale edit cannot be saved: {error}")
