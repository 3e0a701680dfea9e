"""With `regional` placement, Ada moves a line. In a partition she undoes that and redoes it, while Bob edits beside the
line's old place. After the heal his edits displace her two. She undoes the move again, and keeps all of the conflict.
Wrong: the line is in neither the tree nor a conflict, though nobody has ever removed it. Right: it is there once.
`CONTROL=1` leaves out the last undo."""

# Known issue: If a partition displaces an undo and redo of a line move, undoing the move again and keeping all loses the line. [lost work]

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({"f": "0\n1\nmoved\n3\n4\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
file = ada.read("f")
move = ada.land(file.splice(1, 1, "moved\n"), file.splice(2, 3, ""), message="Move").op
until_healed(ada, bob)
c.admin("cut", "west")
until_apart(ada, bob)
ada.undo(ada.undo(move).op)
for turn in range(6):  # Depth rises once a second.
    bob.land(bob.read("f").splice(3, 4, f"bob{turn}\n"), message="Edit")
    time.sleep(1.05)
c.admin("heal")
until_healed(ada, bob)
is_displaced = lambda: ada.latest() and "bob5" in ada.read("f").text and ada.conflicts()
until(is_displaced, 30) or unset(f"nothing is displaced: {tree(ada)} {listed(ada)}")
CONTROL or ada.undo(move)
for _ in range(4):
    ada.conflicts() and ada.decide(ada.conflicts()[0], keep_all=True, message="Keep")
verdict(ada.read("f").text.count("moved") == 1, tree(ada), listed(ada))
