"""On a branch, Bob removes three lines of a file in three lands, the last of which also rewrites another. Ada submits it.
Cy's stale edit of each removed line is held in turn.
Wrong: Bob is told that both works which only remove are contested. Right: each notice names the work that removed that line."""

from desk import *

ada = up()
create(ada, {"f": numbers(20)})
bob, cy = agent(ada, "bob"), agent(ada, "cy")
stale, his, works = cy.read("f"), bob.on(bob.start_branch("fix").name), {}
for line in ("<2>\n", "<7>\n", "<12>\n"):
    file = his.read("f")
    text = file.text.replace(line, "").replace("<17>", "bob" if len(works) == 2 else "<17>")
    works[line] = his.land(file.write(text), message="Remove").op
ada.latest()
since = ada.submit("fix").token
for line, work in works.items():
    need(cy.land(stale.replace(line, "cy\n"), message="Other").held, "Cy's edit is not held")
    now = bob.latest()
    named = [it.op for it in next(iter(bob.watch(mine=True, after=since, timeout=30))).notices]
    if named != [work]:
        verdict(False, line, named, works)
    since = now
verdict(True)
