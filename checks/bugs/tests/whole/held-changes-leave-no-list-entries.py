"""Input: one node, no fault, `CHANGELOG=all`. Bob appends to `x`. Ada, who has not seen that, signs two changes, the second on top of the first
(`applied_to`). Each appends to `x` and to the list. She sends both, and is told that both are held.
Without the fix: the node keeps both of her entries, so the list has them and `x` lacks her lines. Neither is a `held_change` any more.
Right: each change is held whole. CONTROL=1: she sends only the first."""

from clusterlab import *

c = Cluster(*ONE)
c.fill({".ogvrules": "CHANGELOG=all\n", "CHANGELOG": "old\n", "x": "old\n"})
ada, bob = c.client("ada"), c.client("bob")
files = ada.read_many(["x", "CHANGELOG"])
bob.land(bob.read("x").append("bob\n"), message="bob")
for name in ["ada1"] if CONTROL else ["ada1", "ada2"]:
    change = ada.sign(*(file.append(f"{name}\n") for file in files), message=name)
    files = [change.applied_to(file) for file in files]
    ada.send(change).held or unset("a stale change was not held")
until(lambda: "ada" in tree(ada)["CHANGELOG"], 5)
verdict("ada" not in tree(ada)["CHANGELOG"], f"{tree(ada)}, conflicts {listed(ada)}")
