"""On a branch, Bob changes line 2 of a file, and in another land line 7. Ada submits it. Cy's stale edit of line 7 is held.
Wrong: Bob is told that his change of line 2 is contested. Right: the notice names the other.
CONTROL=1 has Cy edit line 2.
"""

from desk import *

ada = up()
create(ada, {"f": numbers(10)})
bob, cy = agent(ada, "bob"), agent(ada, "cy")
stale, his = cy.read("f"), bob.on("fix")
bob.start_branch("fix")
works = {it: his.land(his.read("f").replace(it, f"bob {it}"), message="Fix").op for it in ("<2>", "<7>")}
ada.latest()
since, line = ada.submit("fix").token, "<2>" if CONTROL else "<7>"
need(cy.land(stale.replace(line, "cy"), message="Other").held, "Cy's edit is not held")
bob.latest()
named = [it.op for it in next(iter(bob.watch(mine=True, after=since, timeout=30))).notices]
verdict(named == [works[line]], named, works)
