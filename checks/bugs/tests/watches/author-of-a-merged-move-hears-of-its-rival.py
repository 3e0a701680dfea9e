"""Bob's branch moves `a`, deletes `b`, removes a line of `c`, and removes one of `d` but undoes that. Eve edits `d` and `a` there.
Ada submits it. Cy's stale rival of each of those is held.
Wrong: Bob does not hear of the three that meet his work, or hears of Eve's. Right: he hears of just his, each by its own id."""

from desk import *

ada = up()
create(ada, {path: numbers(5) for path in "abcd"})
bob, cy, eve = (agent(ada, name) for name in ("bob", "cy", "eve"))
a, b, c, d = (cy.read(path) for path in "abcd")
bob.start_branch("fix")
his, hers = bob.on("fix"), eve.on("fix")
edits = his.read("a").move("a2"), his.read("b").delete(), his.read("c").replace("<2>\n", "")
works = [his.land(edit, message="Tidy").op for edit in edits]
his.undo(his.land(his.read("d").replace("<2>\n", ""), message="Remove").op)
eve.latest()
hers.land(*(hers.read(path).replace("<2>", "eve") for path in ("a2", "d")), message="Edit")
since = ada.submit("fix").token
for edit in a.move("a3"), *(it.replace("<2>", "cy") for it in (a, b, c, d)):
    need(cy.land(edit, message="Other").held, "Cy's edit is not held")
bob.latest()
named = [it.op for it in next(iter(bob.watch(mine=True, after=since, timeout=30))).notices]
listed = bob.conflicts(mine=True)
verdict(sorted(named) == sorted(works) and len(listed) == 3, named, works, [(it.path, it.kind) for it in listed])
