"""On a branch, Ada moves `src` to `lib`, adds `lib/new`, and undoes the move.
Wrong: the new file stays in `lib`. Right: it goes back with the others, as on main."""

from desk import *

ada = up()
create(ada, {"src/old": "old\n"})
ada.start_branch("b")
move = ada.on("b").land(ogv.move_directory("src", "lib"), message="Move")
create(ada.on("b"), {"lib/new": "new\n"})
cli("undo", move.op, "--branch", "b")
paths = sorted(tree(ada.on("b")))
verdict(paths == ["src/new", "src/old"], paths)
