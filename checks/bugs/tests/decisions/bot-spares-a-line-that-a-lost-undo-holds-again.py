"""B's held line is kept. An undo of that decision comes late, so it is held, and it holds B's line again.
D keeps that line again. Then `ogv resolve '*=all' --once` decides what is left of the undo.
Wrong: B's line is in neither the tree nor a conflict. Right: it is in one of them.
`CONTROL=1` gives `ogv decide --all` in place of the bot."""

# Known issue: UNWRITTEN bot-spares-a-line-that-a-lost-undo-holds-again [lost work, race]

from story import *

A, B, D, E = start("ABDE")
wrong = {}
for case in ("one", "two"):
    f, g = files(**{f"{case}/f": "1 2", f"{case}/g": "1 2"})
    A.put(f, "1 a 2")
    B.land(f.write(lines("1 b 2")), *[g.write(lines("1 2 g"))] * (case == "two"))
    late = E.draft(undo={"op": D.decide("--all", conflict=admin().conflicts(case)[0]), "paths": [f.path]})
    A.put(f.path, "1 a x b 2")
    E.post(late)
    has_b = lambda each: not each.in_tree and any("b" in (side.text or "") for side in each.sides)
    for conflict in admin().conflicts(case):
        any(map(has_b, conflict.contenders)) and D.decide("--all", conflict=conflict)
    print(case, state())
    scene(text(f.path) == "1 a x b 2")
    if CONTROL:
        for conflict in admin().conflicts(case):
            D.decide("--all", conflict=conflict)
    else:
        D.run("resolve", "*=all", "--once")
    if "b" not in text(f.path).split() + held():
        wrong[case] = text(f.path)
verdict(not wrong, wrong)
