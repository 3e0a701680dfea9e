"""Ada moves a directory. The clock of the only node is then set back by a minute, Bob adds a file to the moved directory, and
Ada undoes her move.
Wrong: Bob's file stays behind, alone in the directory that has gone. Right: it goes back with the others.
The same holds on a branch. CONTROL=1 leaves the clock alone.
"""

from clocklab import *

c = lone_node("+60")
ada = c.client("ada")
ada.land(ogv.create("d/a", "a\n"), ogv.create("d/b", "b\n"), message="Start")
ada.start_branch("b")


def undone(tree):
    set_clock("+60")
    move = tree("ada").land(ogv.move_directory("d", "e"), message="Move")
    set_clock("+0")
    tree("bob").land(ogv.create("e/n", "n\n"), message="Add")
    tree("ada").undo(move.op)
    return [it.path for it in tree("ada").ls()]


got = [undone(lambda who: c.client(who).on("b")), undone(c.client)]
verdict(got == [["d/a", "d/b", "d/n"]] * 2, got)
