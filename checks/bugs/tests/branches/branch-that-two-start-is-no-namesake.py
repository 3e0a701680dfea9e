"""Ada and Bob start `fix` at the same time, and both succeed. Cy's program reads it between the two starts, and then lands.
Wrong: "the branch fix that you were on has ended", though it never has. Right: his work lands.
The starts are drafted first only to fix their order: the later has the lower id, as it does in every other such race.
CONTROL=1 posts them in the other order.
"""

from desk import *

ada = up()
bob, cy = agent(ada, "bob"), agent(ada, "cy")
callers = Http(), Http(ROOT / "bob.key")
starts = [(it("drafts", {"message": "Start", "act": {"start": {}}}, branch="fix")[1], it) for it in callers]
first, second = sorted(starts, key=lambda it: it[0]["op"], reverse=not CONTROL)
post = lambda draft, http: need(http("operations", {"operations": http.sign(draft)})[0] == 200, "a start")
post(*first), cy.latest()
his = cy.on("fix")
his.ls()
post(*second), cy.latest()
try:
    create(his, {"new": "x\n"})
except ogv.Error as error:
    verdict(False, error)
verdict(True)
