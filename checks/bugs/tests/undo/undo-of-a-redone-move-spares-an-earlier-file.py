"""On a branch, Ada moves the directory `d` to `e`, undoes that, adds `e/own`, redoes the move, and undoes the redo.
Wrong: her file goes to `d/own`, where it never was. Right: the tree is as before the redo. CONTROL=1 does it on main."""

from desk import *

ada = up()
create(ada, {"d/a": "a\n"})
if not CONTROL:
    ada = ada.on(ada.start_branch("b").name)
undo = ada.undo(ada.land(ogv.move_directory("d", "e"), message="Move").op)
time.sleep(0.1)  # The stamps differ.
create(ada, {"e/own": "own\n"})
time.sleep(0.1)
need(sorted(tree(ada)) == ["d/a", "e/own"], "the file is not in its own directory")
ada.undo(ada.undo(undo.op).op)
got = sorted(tree(ada))
verdict(got == ["d/a", "e/own"], got)
