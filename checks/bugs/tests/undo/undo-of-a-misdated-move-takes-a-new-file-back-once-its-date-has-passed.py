"""Ada moves a directory while the clock of the only node is ten seconds ahead. The clock is put right, and Bob adds a file to the
moved directory. Once the move's date has passed, Ada undoes it.
Wrong: Bob's file stays behind, alone in the directory that has gone. Right: it goes back with the others.
The same holds on a branch. CONTROL=1 leaves the clock alone.
"""

# Known issue: If a wrong clock dated a directory's move ahead, and you undo it after that date, newer files stay behind. Move them back by hand. [wrong answer]

from clocklab import *

c = lone_node("+10")
ada = c.client("ada")
ada.land(ogv.create("d/a", "a\n"), ogv.create("d/b", "b\n"), message="Start")
ada.start_branch("b")
c.key("bob")


def undone(tree):
    set_clock("+10")
    move = tree("ada").land(ogv.move_directory("d", "e"), message="Move")
    passed = time.time() + 11
    set_clock("+0")
    tree("bob").land(ogv.create("e/n", "n\n"), message="Add")
    until(lambda: time.time() > passed, 20)
    tree("ada").undo(move.op)
    return [it.path for it in tree("ada").ls()]


got = [undone(lambda who: c.client(who).on("b")), undone(c.client)]
verdict(got == [["d/a", "d/b", "d/n"]] * 2, got)
