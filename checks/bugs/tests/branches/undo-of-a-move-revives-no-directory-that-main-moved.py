"""A branch moves `src` to `lib`, and adds `lib/new`. Main moves `src` to `core`, so the branch gives way and undoes its move.
Wrong: the undo moves the new file to `src`, which neither tree has. Right: it is in `core` with its neighbour, or stays in `lib`.
CONTROL=1 undoes the move before main's."""

from desk import *

ada = up()
create(ada, {"src/old": "old\n"})
ada.start_branch("b")
work = ada.on("b")
move = work.land(ogv.move_directory("src", "lib"), message="Move")
create(work, {"lib/new": "new\n"})
CONTROL and work.undo(move.op)
ada.land(ogv.move_directory("src", "core"), message="Rival")
CONTROL or work.undo(move.op)
verdict(set(tree(work)) - {"core/old"} in ({"core/new"}, {"lib/new"}), tree(work))
