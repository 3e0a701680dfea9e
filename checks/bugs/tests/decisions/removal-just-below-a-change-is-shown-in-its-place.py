"""Ada moves `a` down past `b`, and undoes that. So the undo changes two places, with one line between them. Bob's stale edit is held.
Wrong: the listing has the undo's removal one line too low, and keeping Bob's edit puts `a` there, below `c`.
Right: the removal is shown just after `b`. The keep adds Bob's line, and leaves `a` where the undo has put it."""

from desk import *

ada = up()
create(ada, {"f": "top\na\nb\nc\nend\n"})
bob = agent(ada, "bob")
moved = ada.land(ada.read("f").write("top\nb\na\nc\nend\n"), message="Move")
bob.latest()
stale = bob.read("f")
ada.undo(moved.op)
time.sleep(2.5)  # A stale edit is held only once the race is over.
held = bob.land(stale.splice(1, 1, "bob\n"), message="Add")
ada.latest()
[conflict] = cli("conflicts")["conflicts"]
removals = [side["line"] for it in conflict["contenders"] for side in it["sides"] if side["base"] == "a\n"]
need(removals, f"the undo removes no `a`: {conflict}")
ada.decide(ada.conflicts()[0], keep=held.op)
lines = ada.read("f").text.split()
verdict(removals == [4] and lines == ["top", "a", "bob", "b", "c", "end"], removals, lines)
