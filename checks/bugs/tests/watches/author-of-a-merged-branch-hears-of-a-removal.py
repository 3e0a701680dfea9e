"""Bob changes a line on a branch, and Ada, his reviewer, submits it. Cy's stale edit of that line is held, and Cy keeps it.
The decision's own result says that it removed Bob's line.
Wrong: Bob's `watch(mine=True)` has no notice at all, and his `conflicts(mine=True)` never had the conflict.
Right: he hears that "an edit of yours was `contested`" or `removed` (python.md).
`CONTROL=1`: Bob submits the branch himself."""

from desk import *

ada = up()
create(ada, {"f": numbers(5)})
bob, cy = agent(ada, "bob"), agent(ada, "cy")
stale = cy.read("f")
bob.start_branch("fix")
work = bob.on("fix")
work.land(work.read("f").replace("<2>", "bob"), message="Fix")
(bob if CONTROL else ada).latest()
since = (bob if CONTROL else ada).submit("fix").token

held = cy.land(stale.replace("<2>", "cy"), message="Other")
need(held.held, "Cy's edit is not held")
bob.latest()
listed = len(bob.conflicts(mine=True))
decided = cy.decide(cy.conflict(held.conflicts[0]), keep="cy")
need([it.author for it in decided.removed] == ["bob"], decided)
bob.latest()
notices = [it.happened for update in bob.watch(mine=True, after=since, timeout=2) for it in update.notices]
verdict("removed" in notices and listed == 1, f"Bob's notices: {notices}, and his conflicts: {listed}")
