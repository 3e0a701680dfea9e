"""Input: Bob's move of `src` to `lib` is held. Then it is dropped or kept, and that is undone. Or Ada moves `src` elsewhere, or to `lib` and undoes that.
A file is added to the directory, and Bob's change is kept. Cy, who has seen none of this, adds `src/late`.
Without the fix: the keep leaves out the move, or leaves the other files behind, and says nothing.
Right: every file is in `lib`."""

from clusterlab import *

c = Cluster(*ONE)
WAYS = "drop", "keep", "keep-twice", "rival", "undone-rival"
ada, wrong = c.fill({f"{way}/{path}": "old\n" for way in WAYS for path in ("src/a", "x")}), {}
for way in WAYS:
    bob, cy = c.client("bob"), c.client("cy")
    cy.latest()
    x = bob.read(f"{way}/x")
    ada.land(x.write("ada\n"), message="Edit")
    moving = ogv.move_directory(f"{way}/src", f"{way}/lib")
    bob.land(moving, x.write("bob\n"), ogv.create(f"{way}/lib/own", "own\n"), message="Move").held or unset("not held")

    def decide(**how):
        ada.latest()
        (conflict,) = ada.conflicts(way)
        return ada.decide(conflict, **how or {"keep": next(it.op for it in conflict.contenders if not it.in_tree)})

    if way == "rival":
        ada.land(ogv.move_directory(f"{way}/src", f"{way}/pkg"), message="Rival")
    elif way == "undone-rival":
        ada.undo(ada.land(moving, message="Rival").op)
    else:
        for _ in range(1 + (way == "keep-twice")):
            ada.undo((decide(drop=True) if way == "drop" else decide()).op)
    ada.land(ogv.create(f"{way}/{'pkg' if way == 'rival' else 'src'}/added", "added\n"), message="Add")
    decide()
    cy.latest()
    cy.land(ogv.create(f"{way}/src/late", "late\n"), message="Add")
    cy.land(ogv.create(f"{way}/lib/meant", "meant\n"), message="Add")
    got = [path.removeprefix(f"{way}/") for path in tree(ada) if path.startswith(f"{way}/")]
    if got != ["lib/a", "lib/added", "lib/late", "lib/meant", "lib/own", "x"] or ada.conflicts(way):
        wrong[way] = got
verdict(not wrong, wrong, listed(ada))
