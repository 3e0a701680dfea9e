"""Input: regional placement. Ada's change to `x` and `a` loses `x` at a heal, and is voided. During the cut Cy had edited her line in `a`.
Wrong: all that waits under a held change is merged into one contender, with the credit of whichever edit comes first. Cy's line is
shown as Ada's, or Ada's whole change as Cy's. A decider who drops "Ada's change" drops Cy's landed line too.
Right: each held edit is listed under its own author."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({name: "old\n" for name in "xya"})
ada, cy, bob = c.client("ada"), c.client("cy"), c.client("bob", "west-1")
ada.latest(), cy.latest()
c.admin("cut", "west")
until_apart(ada, bob)
bob.land(*(bob.read(path).write("bob\n") for path in "xy"), message="bob")
cy.observe(ada.land(*(ada.read(path).write("ada\n") for path in "xa"), message="ada").token)
cy.land(cy.read("a").write("cy\n"), message="cy")
c.admin("heal")
if not until(lambda: "held_change" in dict(listed(bob)), 60):
    unset("Ada's change was not voided")
shown = sorted(
    (it.author, side.path, side.text)
    for conflict in bob.conflicts()
    for it in conflict.contenders
    for side in it.sides
)
verdict(all(text == f"{author}\n" for author, _, text in shown) and "cy" in listed(bob)[0][1], shown)
