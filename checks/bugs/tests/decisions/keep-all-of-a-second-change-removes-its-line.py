"""Input: B's change to f and g adds `debug` and `port` to g, and is held. B's next change, built on it, deletes `debug`. Each is closed with --all, in order.
Wrong: `debug` is in the tree, B's deletion is settled, and the result says nothing. The second conflict has no rival at all.
Right: it is gone, or the result names it. CONTROL=1 closes the second conflict with --keep."""

from story import *

A, B, C = start("ABC")
f, g = files(f="1 2 3 4 5", g="g")
A.put(f, "a 2 3 4 5")
B.repo.latest()
first = B.repo.sign(f.write(lines("b 2 3 4 5")), g.write(lines("g debug port")), message="One")
one = B.repo.send(first)
two = B.repo.land(
    first.applied_to(f).write(lines("b 2 3 4 five")),
    first.applied_to(g).write(lines("g port")),
    message="Two",
)
scene(one.held and two.held)
C.decide("--all", conflict=admin().conflict(one.conflicts[0]))
shown = state()
result = C.run(
    "decide",
    only_conflict().id,
    *(("--keep", two.op) if os.environ.get("CONTROL") else ("--all",)),
    "--at",
    admin().latest(),
)
scene("error" not in result)
verdict(text("g") == "g port" or bool(result.get("left")), shown, "->")
