# Input: C keeps B's held change. An undo of that first holds B's work again, and then takes it out of the tree. Between those steps D reads the
#   conflict. Once the undo has finished, D keeps the side that was shown in the tree with B's line. CONTROL=1 decides between the steps.
# Happens: the decision lands, and B's line is in no file and no conflict.
# Right: the decision comes too late, or the line stays or is held.
from story import *

A, B, C, D, E = start()
lost = []
for what in ("edit", "change"):
    [f] = files(**{what: "1 old 2"})
    A.put(f, "1 a 2")
    B.land(f.write(lines("1 b 2")), *[ogv.create(f"{what}-b", "b\n")] * (what == "change"))
    [conflict] = admin().conflicts(what)
    keep = {"at": admin().latest(), "decide": {"conflict": conflict.id, "keep": "B"}}
    decision = C.post(C.draft(change=[keep], create=[{"path": f"{what}-c", "text": "c\n"}]))
    undo = E.draft(undo={"op": decision})
    *first, last = undo["operations"]
    E.post(undo | {"operations": first})
    D.repo.latest()
    [conflict] = D.repo.conflicts(what)
    scene(conflict.text == lines("1 b 2"))
    in_tree = next(it for it in conflict.contenders if it.in_tree)
    CONTROL or E.post(undo | {"operations": [last]})
    D.repo.latest()
    try:
        print(D.repo.decide(conflict, keep=in_tree.op))
    except ogv.Error as refusal:
        print(refusal)
    CONTROL and E.post(undo | {"operations": [last]})
    sides = [side for it in admin().conflicts(what) for each in it.contenders for side in each.sides]
    if "b" not in text(what).split() and not any("b\n" in side.text for side in sides):
        lost.append(what)
verdict(not lost, f"B's line is gone from {lost}")
