"""Input: Ada's change adds the file `new`, and is held when it is imported, as it has lost `x` to Bob.
Before that Cy has moved `new`, deleted it, or edited it. The change is kept; or, after the edit, dropped, undone and then kept.
Wrong: `new` is back as Ada made it. Cy's move, delete or edit is nowhere, and no result that should says so.
Right: Cy's work is in the tree or in an open conflict. CONTROL=1: Bob does not touch `x`, so nothing is voided."""

from clusterlab import *

# Which of a file's held names is taken can depend on their ids, so each is tried several times.
cases = [f"{kind}{n}" for kind in ("move", "delete") for n in range(4)] + ["undo0"]
own, copy = start_apart([f"{case}/{path}" for case in cases for path in "wxy"], "cy")
ada, bob = copy.client("ada"), own.client("bob")
cy = copy.client("cy")
for case in cases:
    bob.land(
        *(bob.read(f"{case}/{path}").write("bob\n") for path in ("wy" if CONTROL else "xy")), message="bob"
    )
for case in cases:
    cy.observe(
        ada.land(
            ada.read(f"{case}/x").write("ada\n"), ogv.create(f"{case}/new", "1\n2\n"), message="ada"
        ).token
    )
    new = cy.read(f"{case}/new")
    edit = {"move": new.move(f"{case}/moved"), "delete": new.delete(), "undo": new.splice(0, 1, "cy\n")}[
        case[:-1]
    ]
    if cy.land(edit, message="cy").held:
        unset("Cy's work was held")
ada = meet(own, copy)
is_voided = lambda case: (
    CONTROL
    or any(it.kind == "held_change" and it.contenders[0].author == "bob" for it in ada.conflicts(case))
)
if not until(lambda: all(tree(ada)[f"{case}/y"] == "bob\n" and is_voided(case) for case in cases), 30):
    unset(f"not all were voided: {listed(ada)}")
lost = []
for case in cases:
    if not CONTROL:
        if case == "undo0":
            ada.undo(ada.decide(ada.conflicts(f"{case}/x")[0], drop=True).op)
        # Cy's move or delete may be held as a change of its own, which comes second.
        for scope in (f"{case}/x", case):
            for conflict in ada.conflicts(scope):
                ada.decide(conflict, keep=next(it.op for it in conflict.contenders if not it.in_tree))
    if tree(ada).get(f"{case}/new") == "1\n2\n" and not ada.conflicts(case):
        lost.append(case)
verdict(not lost, f"Cy's work is lost in {lost}")
