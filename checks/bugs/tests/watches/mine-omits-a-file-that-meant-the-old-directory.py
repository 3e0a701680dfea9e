"""Input: one node. Cy moves `d` to `f`, and makes `f/new`. Bob has seen that, and makes `d/new` in a change that is held for Ada's edit of `x`.
Right: Cy's list with `mine` is empty, as no conflict names Cy. CONTROL=1: Cy's new file has another name."""

from clusterlab import *

c = Cluster("--nodes", "1", "--regions", "1")
c.fill({"d/a": "old\n", "x": "old\n"})
ada, bob, cy = c.client("ada"), c.client("bob"), c.client("cy")
cy.land(ogv.move_directory("d", "f"), message="move")
bob.observe(cy.land(ogv.create("f/other" if CONTROL else "f/new", "cy\n"), message="add").token)
x = bob.read("x")
ada.land(ada.read("x").write("ada\n"), message="first")
bob.land(ogv.create("d/new", "bob\n", anew=True), x.write("bob\n"), message="add").held or unset("it was not held")
cy.latest()
names = {each.author for it in cy.conflicts() for each in it.contenders}
names == {"ada", "bob"} or unset(f"the conflict names {names}")
mine = [it.path for it in cy.conflicts(mine=True)]
verdict(not mine, f"with `mine`: {mine}")
