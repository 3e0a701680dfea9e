"""C keeps B's held edit, or held change, in a decision that has two files. An undo of that first holds B's work again, and then
puts A's line back. Between those steps D keeps the side in the tree, which has B's line, or drops what is held.
Wrong: the undo's second step takes B's line out, and it is in no conflict. Right: it stays, or is held."""

from story import *

A, B, C, D, E = start()
lost = []
for what, how in [(what, how) for what in ("edit", "change") for how in ("keep", "drop")]:
    path = f"{what}-{how}"
    [f] = files(**{path: "1 old 2"})
    A.put(f, "1 a 2")
    B.land(f.write(lines("1 b 2")), *[ogv.create(f"{path}-b", "b\n")] * (what == "change"))
    [conflict] = admin().conflicts(path)
    keep = {"at": admin().latest(), "decide": {"conflict": conflict.id, "keep": "B"}}
    decision = C.post(C.draft(change=[keep], create=[{"path": f"{path}-c", "text": "c\n"}]))
    undo = E.draft(undo={"op": decision})
    *first, last = undo["operations"]
    E.post(undo | {"operations": first})
    [conflict] = admin().conflicts(path)
    scene(text(path) == "1 b 2")
    in_tree = next(each for each in conflict.contenders if each.in_tree)
    D.decide(*(["--keep", in_tree.op] if how == "keep" else ["--drop"]), conflict=conflict)
    E.post(undo | {"operations": [last]})
    sides = [side for it in admin().conflicts(path) for each in it.contenders for side in each.sides]
    if "b" not in text(path).split() and not any("b\n" in side.text for side in sides):
        lost.append(path)
verdict(not lost, f"B's line is gone from {lost}")
