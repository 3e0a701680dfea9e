"""On a branch, Ada adds d/n and moves the directory d to e, while Bob adds e/n. His file is in the tree, and hers is held.
Bob drops what is held.
Wrong: the result names only Ada under `dropped`, but her file now has the path, and his is out of the tree.
Right: his file stays, and the conflict ends. CONTROL=1 moves just her file.
"""

from clusterlab import *

c = Cluster(*ONE)
c.fill({"d/a": "a\n", "d/b": "b\n"})
c.client("ada").start_branch("b")
ada = c.client("ada").on("b")
ada.land(ogv.create("d/n", "ada\n"), message="Add")
bob = c.client("bob").on("b")
# The first of these only makes sure that the move ranks after Bob's file.
move = ada.read("d/n").move("e/n") if CONTROL else ogv.move_directory("d", "e")
changes = [ada.sign(ogv.create("other", "other\n"), message="Add"), ada.sign(move, message="Move")]
bob.land(ogv.create("e/n", "bob\n"), message="Add")
for change in changes:
    ada.send(change)
before = tree(bob)
before["e/n"] == "bob\n" and listed(bob) == [("path_taken", ["ada"])] or unset((before, listed(bob)))
result = bob.decide(bob.conflicts()[0], drop=True)
verdict(tree(bob).get("e/n") == "bob\n" and not listed(bob), tree(bob), listed(bob), [it.author for it in result.dropped])
