"""Bob signs two changes for his branch `fix`. It is merged without them, and Cy starts a new one of that name.
Bob sends the second through a new `on("fix")`.
Wrong: it goes to Cy's branch. Right: it is refused. `CONTROL=1` sends the first."""

from desk import *

ada = up()
create(ada, {"a": "a\n"})
bob, cy = agent(ada, "bob"), agent(ada, "cy")
bob.start_branch("fix")
his = bob.on("fix")
his.land(his.read("a").append("mended\n"), message="Mend")
one, two = (his.sign(ogv.create(path, "x\n"), message="Signed") for path in ("one", "two"))
ada.latest(), ada.submit("fix"), cy.latest(), cy.start_branch("fix"), bob.latest()
with contextlib.suppress(ogv.Error):
    bob.on("fix").send(one if CONTROL else two)
strays = set(tree(cy.on("fix"))) - set(tree(cy))
verdict(not strays, "Cy's branch has", strays)
