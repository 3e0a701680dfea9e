"""Input: Ada's first change edits `x` and adds `new`. Her second edits `y`, and edits `new` or also moves it.
Both land. When they are imported they have lost `x` and `y` to Bob, and are held. Both are kept, in their order.
Wrong: the first decision makes `new` anew, as another file, which the second does not find. If the second moved it, the
tree has the file twice. If it only edited it, the decision is itself held, and the line does not come back.
Right: the tree is as Ada had it, or a decision is refused. CONTROL=1: Bob does not touch `y`, and the first is only kept."""

from clusterlab import *

cases = ["edit", "move"]
own, copy = start_apart([f"{case}/{path}" for case in cases for path in "wxy"])
ada, bob = copy.client("ada"), own.client("bob")
for case in cases:
    bob.land(
        *(bob.read(f"{case}/{path}").write("bob\n") for path in ("xw" if CONTROL else "xy")), message="bob"
    )
    ada.land(ada.read(f"{case}/x").write("ada\n"), ogv.create(f"{case}/new", "one\ntwo\n"), message="first")
    new = ada.read(f"{case}/new")
    edits = [new.append("second\n"), *([new.move(f"{case}/moved")] if case == "move" and not CONTROL else [])]
    if ada.land(ada.read(f"{case}/y").write("ada\n"), *edits, message="second").held:
        unset("the second change was held")
ada = meet(own, copy)
if not until(lambda: [kind for kind, _ in listed(ada)] == ["held_change"] * (2 if CONTROL else 4), 30):
    unset(f"not all were voided: {listed(ada)}")
wrong = {}
for case in cases:
    told = []
    for path in "xy":
        for conflict in ada.conflicts(f"{case}/{path}"):
            try:
                kept = ada.decide(conflict, keep=next(it.op for it in conflict.contenders if not it.in_tree))
                told.append((kept.held, kept.left, kept.dropped))
            except ogv.Error as error:
                told.append(str(error))
    files = {it.path: it.text for it in ada.checkout(case)}
    words = "".join(files.values()).split()
    if words.count("one") > 1 or "second" not in words and not ada.conflicts(case):
        wrong[case] = files, told
verdict(not wrong, wrong)
