"""Ada moves a directory. The clock of the only node is then set back by a minute, Bob adds a file to the moved directory, and
Ada undoes her move.
Wrong: Bob's file stays behind, alone in the directory that has gone. Right: it goes back with the others.
CONTROL=1 leaves the clock alone.
"""

# Known issue: If the clock is set back after a directory's move, undoing that move leaves behind the files that were added in the time that repeats. [broken promise]

from clocklab import *


c = lone_node("+60")
ada = c.client("ada")
ada.land(ogv.create("d/a", "a\n"), ogv.create("d/b", "b\n"), message="Start")
move = ada.land(ogv.move_directory("d", "e"), message="Move")
set_clock("+0")
c.client("bob").land(ogv.create("e/n", "n\n"), message="Add")
ada.latest()
result = ada.undo(move.op)
paths = [it.path for it in ada.ls()]
verdict(paths == ["d/a", "d/b", "d/n"], paths, result.left)
