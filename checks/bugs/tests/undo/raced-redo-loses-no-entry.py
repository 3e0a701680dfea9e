"""An entry is undone. On one side of a partition, Ada redoes it and adds an entry below it. Later, Bob redoes it on the other.
The later redo wins, and cannot know of her entry. So the order of those two lines is not promised.
Wrong: after the heal, a line is lost or doubled, or the two sides differ.
Right: both have each line once. CONTROL=1: Bob does nothing, and the redone line stays above hers."""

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
rights = ["top\nfirst\nsecond\n"] + ([] if CONTROL else ["top\nsecond\nfirst\n"])
verdict(tree(ada)["f"] in rights and tree(ada) == tree(bob), tree(ada), tree(bob))
