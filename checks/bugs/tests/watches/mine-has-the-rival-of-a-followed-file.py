"""Input: one node. Bob's stale `d/new` is held, as Cy has moved `d` to `f`. Cy makes `f/new`. The conflict names Cy's file as the one in the way.
Right: Cy's list with `mine` has every conflict that names an edit of Cy's. CONTROL=1: nothing moves, and both make `d/new`."""

from clusterlab import *

c = Cluster("--nodes", "1", "--regions", "1")
c.fill({"d/a": "old\n", "x": "old\n"})
bob, cy = c.client("bob"), c.client("cy")
cli("clone", c.url(), "w", who="bob")
put("w/d/new", "bob\n")
CONTROL or cy.land(ogv.move_directory("d", "f"), message="move")
cy.land(ogv.create("d/new" if CONTROL else "f/new", "cy\n"), message="add")
run("land", "-m", "add", who="bob", cwd=ROOT / "w")[1].get("held") or unset("it was not held")
cy.latest()
naming = [it.path for it in cy.conflicts() if any(each.author == "cy" for each in it.contenders)]
naming or unset("no conflict names Cy")
mine = [it.path for it in cy.conflicts(mine=True)]
verdict(mine == naming, f"conflicts that name Cy: {naming}; with `mine`: {mine}")
