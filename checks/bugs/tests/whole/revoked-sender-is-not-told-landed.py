"""Input: Ann lands two files. Her node dies once the claim is saved, and the change is held. Her key is revoked, and another process sends the change again.
Without the fix: the result is `saved`, and not `held`, although none of the change is in the tree.
Right: it does not land, and nobody is told that it has. CONTROL=1: the key stays, and it lands."""

from clusterlab import *

c = far_regions()
c.fill({"a": "1\n", "b": "1\n"})
ann, other, bob = c.client("ann", timeout=5), c.client("ann", "west-1"), c.client("bob", "west-1")
change = ann.sign(*(ann.read(path).append("2\n") for path in "ab"), message="two files")
send_as_its_driver_dies(c, ann, bob, change)
if not CONTROL:
    admin = ogv.connect(c.url("west-1"))
    admin.revoke("ann"), admin.latest()
try:
    told = other.send(ogv.Change(bytes(change))).held
except ogv.Error as error:
    told = error
verdict((told is False) == ("2" in tree(bob)["a"]) == bool(CONTROL), told, tree(bob))
