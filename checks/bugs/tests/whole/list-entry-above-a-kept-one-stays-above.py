"""Input: one node, `list=all`. Ada signs a stale change with an entry at the top of the list, and then two more entries, each above the last.
She sends the third once a node has kept the second. Wrong: it is put below the second. Right: above."""

from clusterlab import *

c = Cluster(*ONE)
c.fill({".ogvrules": "list=all\n", "x": "old\n", "list": "old\n"})
ada, bob = c.client("ada"), c.client("bob")
x, log = ada.read_many(["x", "list"])
bob.land(bob.read("x").write("bob\n"), message="bob")
first = ada.sign(x.append("a\n"), log.splice(0, 0, "a\n"), message="first")
second = ada.sign((log := first.applied_to(log)).splice(0, 0, "b\n"), message="second")
third = ada.sign(second.applied_to(log).splice(0, 0, "c\n"), message="third")
ada.send(first).held or unset("the stale change has landed")
for change, entry in (second, "b"), (third, "c"):
    ada.send(change)
    until(lambda: entry in tree(ada)["list"].split(), 30) or unset(f"{entry} is not kept")
verdict(tree(ada)["list"] == "c\nb\nold\n", tree(ada))
