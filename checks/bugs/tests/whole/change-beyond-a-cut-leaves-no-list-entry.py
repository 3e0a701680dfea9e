"""Input: regional placement, `CHANGELOG=all`, and a cut. Bob (east) changes `x`, with an entry. Ada (west) sends a signed change to the same line, with a stale entry.
Cy (west) lands an entry of his own at the same place. After the heal she sends hers again.
Right: her change is refused in the partition, and then held whole. The others' entries stay. Keeping her change adds hers once."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({".ogvrules": "CHANGELOG=all\n", "CHANGELOG": "old\n", "x": "old\n"})
bob, ada, cy = c.client("bob"), c.client("ada", "west-1"), c.client("cy", "west-1")
bob.latest(), ada.latest(), cy.latest()
x, log = ada.read_many(["x", "CHANGELOG"])
ada.land(log.append("earlier\n"), message="entry")
change = ada.sign(x.append("ada\n"), log.append("ada\n"), message="ada")
c.admin("cut", "west")
until_apart(ada, bob)
bob.land(*(bob.read(path).append("bob\n") for path in ("x", "CHANGELOG")), message="bob")
with contextlib.suppress(ogv.Error):
    verdict(False, "west took her change:", ada.send(change))
cy.land(log.append("cy\n"), message="cy").held and verdict(False, "Cy's entry is held")
c.admin("heal")
until_healed(ada, bob)
ada.send(change).held or verdict(False, "both changes have landed", tree(ada))
entries = lambda: sorted(tree(ada)["CHANGELOG"].split())
entries() == ["bob", "cy", "earlier", "old"] or verdict(False, tree(ada), listed(ada))
(conflict,) = ada.conflicts()
ada.decide(conflict, keep_all=True)
verdict(entries() == ["ada", "bob", "cy", "earlier", "old"] and "ada" in tree(ada)["x"] and not listed(ada), tree(ada), listed(ada))
