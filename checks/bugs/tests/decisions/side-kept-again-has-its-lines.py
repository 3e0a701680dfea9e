"""A replaces `y` and `z`. The held edit of B keeps `y`, and deletes what follows. C keeps B's side, the decision is undone, and D keeps that side again.
Wrong: the file is 1 b a 2, where the side shows 1 b y. The conflict is closed, and nothing is said.
It depends on the order of ids, so there are 20 tries.
Right: the same file as the first time."""

from story import *

A, B, C, D, E = start()
wrong = []
for path in map(str, range(20)):
    [f] = files(**{path: "1 y z 2"})
    A.put(f, "1 a 2")
    B.put(f, "1 b y")
    decision = C.decide("--keep", "B")
    again = E.undo(decision)["op"]
    scene("y" in held())
    D.decide("--keep", again)
    wrong += [text(path)] * (text(path) != "1 b y")
print("FAULT:" if wrong else "right:", f"{len(wrong)} of 20 are not 1 b y", set(wrong))
raise SystemExit(bool(wrong))
