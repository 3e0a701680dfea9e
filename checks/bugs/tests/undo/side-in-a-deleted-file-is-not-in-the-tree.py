"""Input: one node. Bob deletes `f`. Ada's change to `f` and `g` is held. Cy keeps it, which restores `f`, and undoes that, which deletes `f` again.
Wrong: the conflict has two contenders with Ada's line. Cy's old decision is `in_tree`, and its side says that her line stands in `f` now. Python lists no delete.
Keeping that side closes the conflict, and her line is in no file.
Right: no side says that a line stands in the tree which does not, or keeping it gives that line. CONTROL=1: Bob rewrites the line instead of deleting `f`."""

from clusterlab import *

c = Cluster("--nodes", "1", "--regions", "1")
c.fill({"f": "1\n2\n3\n", "g": "g\n"})
ada, bob, cy = map(c.client, ("ada", "bob", "cy"))
edits = ada.read("f").replace("2", "ada"), ada.read("g").append("more\n")
bob.land(bob.read("f").replace("2", "bob") if CONTROL else bob.read("f").delete(), message="bob")
held = ada.land(*edits, message="ada")
cy.latest()
cy.undo(cy.decide(cy.conflicts()[0], keep=held.op).op)
(conflict,) = cy.conflicts()
shown = [(it.author, it.in_tree, it.proposes, [(side.text, side.now) for side in it.sides]) for it in conflict.contenders]
for it in conflict.contenders:
    if it.in_tree and any("ada" in (side.now or "") for side in it.sides if it.proposes == "lines"):
        cy.decide(conflict, keep=it.op)
        verdict("ada" in tree(cy).get("f", ""), f"it was shown as {shown}, and keeping the first gave {tree(cy)}")
verdict(True, shown)
