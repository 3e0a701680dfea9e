# Input: B's held change, to one file or two, is kept. The undo of that comes late, and is held. Somebody keeps the lines that it holds
# again, or the tree. Then all of the undo is kept, that is undone, and all is kept again, twice over.
# Right: B's lines are in the tree once, each time.
import itertools

from story import *

A, B, D, E = start("ABDE")
wrong = {}

for width, way in itertools.product(("one", "two"), ("--all", "--drop")):
    case = f"{width}{way}"
    f, g = files(**{f"{case}/f": "1 2", f"{case}/g": "1 2"})
    A.put(f, "1 a 2")
    B.land(f.write(lines("1 b 2")), *[g.write(lines("1 b 2"))] * (width == "two"))
    kept = D.decide("--all", conflict=admin().conflicts(case)[0])
    late = E.draft(undo={"op": kept})
    A.put(f.path, "1 a x b 2")
    E.post(late)
    has_b = lambda each: not each.in_tree and any("b" in (side.text or "") for side in each.sides)
    for conflict in admin().conflicts(case):
        any(map(has_b, conflict.contenders)) and D.decide(way, conflict=conflict)
    for turn in range(3):
        if not (found := admin().conflicts(case)):
            scene(width == "one")
            break
        decision = D.decide("--all", conflict=found[0])
        if (got := (text(f.path).count("b"), text(g.path).count("b"))) != (1, width == "two"):
            wrong.setdefault(case, (turn, got))
        turn < 2 and D.undo(decision)
verdict(not wrong, wrong)
