# Input: Ann's land with `if_unchanged` is not confirmed, as her node dies once the claim is saved. Her key is revoked. She sends the change again, as the error says.
# Without the fix: she is told `saved=True`, but the change is in neither the tree nor a conflict, and never will be.
# Right: what is called saved is in one of those. CONTROL=1: the key stays.
from clusterlab import *

c = far_regions()
c.fill({"src/api": "v1\n", "src/use": "old\n"})
ann, other, bob = c.client("ann", timeout=5), c.client("ann", "west-1"), c.client("bob", "west-1")
tested = ann.latest()
once_saved(bob, lambda: c.kill("east-1"))
try:
    unset(
        ann.land(
            ann.read("src/use").write("uses v1\n"), message="tested", if_unchanged=tested, within=["src"]
        )
    )
except ogv.NotConfirmed as error:
    change = error.change
if not CONTROL:
    admin = ogv.connect(c.url("west-1"))
    admin.revoke("ann"), admin.latest()
try:
    told = other.send(change)
except ogv.Error as error:
    verdict(not CONTROL and tree(bob)["src/use"] == "old\n", repr(error))
verdict(not told.saved or listed(bob) or tree(bob)["src/use"] != "old\n", told, listed(bob), tree(bob))
