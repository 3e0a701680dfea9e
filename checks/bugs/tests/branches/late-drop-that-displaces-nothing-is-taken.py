"""On a branch, Cy's edit is held behind Ada's. She drafts its drop, and Bob edits her line. Over two seconds later she posts it.
Wrong: it is refused as displacing newer work, though a drop "leaves the tree as it is" (http.md). Right: the conflict ends.
CONTROL=1 has Bob edit another line.
"""

from desk import *

ada, http = up(), Http()
create(ada, {"f": numbers(12)})
ada.start_branch("b")
hers, his, cy = ada.on("b"), agent(ada, "bob").on("b"), agent(ada, "cy").on("b")
cy.latest()
stale = cy.read("f")
hers.land(hers.read("f").replace("<2>", "ada"), message="Hers")
drop = {"conflict": cy.land(stale.replace("<2>", "cy"), message="Held").conflicts[0], "drop": True}
status, draft = http("drafts", {"message": "Drop", "change": [{"at": ada.latest(), "decide": drop}]}, branch="b")
need(status == 200 and his.latest(), draft)
his.land(his.read("f").replace("<9>" if CONTROL else "ada", "bob"), message="His")
time.sleep(3.1)
status, answer = http("operations", {"operations": http.sign(draft)})
verdict(status == 200 and "bob" in tree(hers)["f"] and not hers.conflicts(), answer["results"])
