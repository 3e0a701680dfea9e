"""With `regional` placement, the west is cut off. Ada keeps a branch's held edit in the east, and Bob drops it in the west.
Wrong: after the heal, the edit is in the tree, and no conflict shows that they disagree. Right: one decision waits in a conflict."""

# Known issue: On a branch, a keep wins over a drop or an undo of the same edit with no conflict, if two nodes take them before either has heard of the other. [wrong answer]

from clusterlab import *

confine()
c = Cluster(*PATIENT, "--nodes", "2", "--regions", "2", "--placement", "regional").as_default()
c.fill({"f": "old\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
stale = ada.on(ada.start_branch("b").name).read("f")
_, held = (ada.on("b").land(stale.write(text), message="Edit") for text in ("first\n", "second\n"))
bob.latest()
cli("cluster", "cut", c.dir, "west")
until_apart(ada, bob)
for who, how in [(ada.on("b"), {"keep": held.op}), (bob.on("b"), {"drop": True})]:
    who.decide(who.conflicts()[0], **how)
cli("cluster", "heal", c.dir)
until_healed(ada, bob)
verdict(ada.on("b").conflicts(), tree(ada.on("b")))
