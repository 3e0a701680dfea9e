"""A conflict shows an undone decision as the side that is in the tree, and keeping that side drops the lines shown.

Input: one node, no race. Ann's change to `f` and `g` is held. Cy keeps it. Dee undoes Cy's decision, so Ann's change is
held again. The conflict now lists Cy's decision as in the tree, with Ann's line of `g`. Eve keeps Cy's side.
Wrong: the line was not in the tree, and is now in no conflict either. Eve chose the side that had it.
What is right: no side is shown as in the tree with lines that are not there, or else keeping it gives those lines.
The history check excuses this in `removable_with_undos`.
"""

import subprocess

import office
from office import Who, ogv

office.up()
ann, bob, cy, dee, eve = map(Who, ("ann", "bob", "cy", "dee", "eve"))
bob.do(ogv.create("f", "old\n"), ogv.create("g", "first\n"))
f, g = ann.read("f"), ann.read("g")
bob.do(bob.read("f").write("bob\n"))
held = ann.do(f.write("ann\n"), g.append("precious\n"))
decision = cy.decide(cy.conflicts()[0], keep=held.op)
dee.undo(decision.op)
print(subprocess.run([office.OGV, "conflicts", "g"], capture_output=True, text=True).stdout)

(conflict,) = eve.conflicts()
_ = conflict.text  # Fetches the sides.
offers = [
    each
    for each in conflict.contenders
    if each.in_tree and any("precious" in (side.text or "") for side in each.sides)
]
if offers:
    eve.decide(conflict, keep=offers[0].op)
files, conflicts = office.show(eve, "")
office.verdict(not offers or "precious(ann)" in files["g"], (files, conflicts))
