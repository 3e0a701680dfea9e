"""Bob's branch only removes a line, and Ada submits it. Cy's stale edit of that line is held.
Wrong: the conflict is not among Bob's. Right: it is, as it would be had he changed the line."""

from desk import *

ada = up()
create(ada, {"f": numbers(5)})
bob, cy = agent(ada, "bob"), agent(ada, "cy")
stale = cy.read("f")
bob.start_branch("fix")
bob.on("fix").land(bob.on("fix").read("f").replace("<2>\n", ""), message="Remove")
ada.submit("fix")
need(cy.land(stale.replace("<2>", "cy"), message="Other").held, "Cy's edit is not held")
bob.latest()
verdict(len(bob.conflicts(mine=True)) == 1)
