"""On a branch, Bob adds `e/own` in the west. Ada sees it in the east, moves the directory `d` to `e`, and undoes her move.
Wrong: Bob's file goes to `d/own`, where it never was. Right: it stays. CONTROL=1 has both on one node."""

from clusterlab import *

c = Cluster()
ada, bob = c.client("ada"), c.client("bob", "east-1" if CONTROL else "west-1")
ada.land(ogv.create("d/a", "a\n"), message="Start")
got = []
for name in "pqrs":  # A stream's first packs rest on more than later ones do.
    hers = ada.on(ada.start_branch(name).name)
    bob.latest()
    bob.on(name).land(ogv.create("e/own", "own\n"), message="Add")
    until(lambda: "e/own" in tree(hers), 60) or unset("Ada does not see Bob's file")
    time.sleep(0.3)  # The stamps differ too.
    hers.undo(hers.land(ogv.move_directory("d", "e"), message="Move").op)
    got.append(sorted(tree(hers)))
verdict(got == [["d/a", "e/own"]] * 4, got)
