"""An entry is undone. On one side of a partition, Ada redoes it and adds an entry below it. Later, Bob redoes it on the other.
Wrong: after the heal, the redone line is below her entry. Right: it stays above. CONTROL=1: Bob does nothing."""

# Known issue: If two redos of a list entry race and the late one wins, its line moves below the entries that were added under it meanwhile. No line is lost: move it back by hand. [wrong answer]

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({".ogvrules": "f=all\n", "f": "top\n"})
ada, bob = c.client("ada", "west-1"), c.client("bob")
ada.latest()
undo = ada.undo(ada.land(ada.read("f").write("top\nfirst\n"), message="Add").op).op
until_healed(ada, bob)
c.admin("cut", "west")
until_apart(ada, bob)
ada.undo(undo)
ada.land(ada.read("f").write("top\nfirst\nsecond\n"), message="Add")
time.sleep(1)  # Of two equal rivals, that of the later second wins.
CONTROL or bob.undo(undo)
c.admin("heal")
until_healed(ada, bob)
verdict(tree(ada)["f"] == "top\nfirst\nsecond\n", tree(ada))
