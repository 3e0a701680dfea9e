"""Input: regional placement, `*.list=all`, and a cut. Bob (west) rewrites the last entry, with another file. Ada (east) removes it, and Cy then appends an entry.
Happens: at the heal Ada's removal is displaced, and Cy's plain insertion is held with it, for good.
Right: a node keeps Cy's entry. CONTROL=1: Ada removes nothing."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({".ogvrules": "*.list=all\n", "a.list": "one\ntwo\n", "x": "old\n"})
ada, cy, bob = c.client("ada"), c.client("cy"), c.client("bob", "west-1")
ada.latest(), cy.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
bob.land(bob.read("a.list").splice(1, 2, "TWO\n"), bob.read("x").write("bob\n"), message="bob")
CONTROL or cy.observe(ada.land(ada.read("a.list").splice(1, 2, ""), message="ada").token)
cy.land(cy.read("a.list").append("cy\n"), message="cy").held is False or unset("held in the cut")
c.admin("heal")
until_healed(ada, bob)
until(lambda: "TWO" in tree(ada)["a.list"], 20) or unset("Bob's change lost")
verdict(until(lambda: "cy" in tree(ada)["a.list"], 25, 0.5), f"{tree(ada)}, conflicts {listed(ada)}")
