# Input: one node, no fault. A held change to f0 and f1 is kept, that decision is undone, Cy rewrites the line in f1 that came back, and the undo is undone.
# Happens: the change's line is in f0, and its line of f1 is neither in the tree nor held under its name. The result names what it left.
# Right, by promise 21 to the letter: both or neither. CONTROL=1: Cy rewrites nothing.
from clusterlab import *

confine()
c = Cluster("--nodes", "1", "--regions", "1")
c.fill({"f0": "a\n", "f1": "b\n"})
ada, bob, cy = c.client("ada"), c.client("bob"), c.client("cy")
f0, f1 = ada.read("f0"), ada.read("f1")
ada.observe(bob.land(bob.read("f1").append("bob\n"), message="bob").token)
held = ada.land(f0.append("ada0\n"), f1.append("ada1\n"), message="ada")
held.held or unset("not held")
kept = ada.decide(ada.conflicts()[0], keep=held.op)
undone = ada.undo(kept.op)
cy.observe(undone.token)
CONTROL or ada.observe(cy.land(cy.read("f1").write("cy1\ncy2\n"), message="cy").token)
before = tree(ada), listed(ada)
try:
    said = ada.undo(undone.op).left
except ogv.Error as refusal:
    if CONTROL or refusal.code != "ambiguous":
        raise
    said = refusal
    if not before[1] or before != (tree(ada), listed(ada)):
        verdict(False, f"after the refusal the change is not held as it was: {before}, {listed(ada)}")
t = tree(ada)
verdict(("ada0" in t["f0"]) == ("ada1" in t["f1"]), f"{t}, {said}, conflicts {listed(ada)}")
