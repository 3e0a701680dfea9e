"""Input: regional placement, `*.list=all`, and a cut. Bob (east) rewrites the last entry, with another file. Ada (west) removes it, and Cy then appends an entry.
Without the fix: at the heal Ada's removal is displaced, and Cy's plain insertion is held with it, for good.
Right: Cy's entry stays. CONTROL=1: Ada removes nothing."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({".ogvrules": "*.list=all\n", "a.list": "one\ntwo\n", "x": "old\n"})
ada, cy, bob = c.client("ada", "west-1"), c.client("cy", "west-1"), c.client("bob")
ada.latest(), cy.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
bob.land(bob.read("a.list").splice(1, 2, "TWO\n"), bob.read("x").write("bob\n"), message="bob")
CONTROL or cy.observe(ada.land(ada.read("a.list").splice(1, 2, ""), message="ada").token)
cy.land(cy.read("a.list").append("cy\n"), message="cy").held is False or unset("held in the partition")
c.admin("heal")
until_healed(ada, bob)
until(lambda: "TWO" in tree(ada)["a.list"], 20) or unset("Bob's change lost")
verdict(until(lambda: "cy" in tree(ada)["a.list"], 25, 0.5), f"{tree(ada)}, conflicts {listed(ada)}")
