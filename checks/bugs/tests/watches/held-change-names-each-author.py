"""Input: Ada's change to `x` and `a` loses `x` when it is imported, and is voided. Before that Cy had edited her line in `a`.
Wrong: all that waits under a held change is merged into one contender, with the credit of whichever edit comes first. Cy's line is
shown as Ada's, or Ada's whole change as Cy's. A decider who drops "Ada's change" drops Cy's landed line too.
Right: each held edit is listed under its own author."""

from clusterlab import *

own, copy = start_apart("xya", "cy")
ada, cy, bob = copy.client("ada"), copy.client("cy"), own.client("bob")
bob.land(*(bob.read(path).write("bob\n") for path in "xy"), message="bob")
cy.observe(ada.land(*(ada.read(path).write("ada\n") for path in "xa"), message="ada").token)
cy.land(cy.read("a").write("cy\n"), message="cy")
meet(own, copy)
if not until(lambda: "held_change" in dict(listed(bob)), 60):
    unset("Ada's change was not voided")
shown = sorted(
    (it.author, side.path, side.text)
    for conflict in bob.conflicts()
    for it in conflict.contenders
    for side in it.sides
)
verdict(all(text == f"{author}\n" for author, _, text in shown) and "cy" in listed(bob)[0][1], shown)
