"""On a branch, Ada moves d to e. The clock of the only node is set back by a minute, and she moves e to f. Bob then adds a file
to d, from a read that he made before both moves.
Wrong: it stops half way, in the directory e that has gone. Right: it follows both moves, as on main.
CONTROL=1 leaves the clock alone.
"""

from clocklab import *

c = lone_node("+60")
ada = c.client("ada")
ada.land(ogv.create("d/a", "a\n"), ogv.create("d/b", "b\n"), message="Start")
ada.start_branch("b")
bob = c.client("bob")
before = bob.on("b").at(bob.latest())
ada.on("b").land(ogv.move_directory("d", "e"), message="Move")
set_clock("+0")
c.client("ada").on("b").land(ogv.move_directory("e", "f"), message="Move")
before.land(ogv.create("d/n", "n\n"), message="Add")
paths = [it.path for it in c.client("ada").on("b").ls()]
verdict(paths == ["f/a", "f/b", "f/n"], paths)
