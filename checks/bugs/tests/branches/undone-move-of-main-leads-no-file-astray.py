"""Main moves `src` to `lib`, and a branch undoes that and is merged. Two other branches have each added a file: one to `src`
before the move, and one to `lib` after it.
Wrong: the move's note stays, so both files end up in `lib`. Right: they are in `src`, as after an undo on main.
CONTROL=1 undoes it on main."""

from desk import *

ada = up()
create(ada, {"src/old": "old\n"})
for name in "before", "after", "undo":
    ada.start_branch(name)
create(ada.on("before"), {"src/before": "new\n"})
move = ada.land(ogv.move_directory("src", "lib"), message="Move")
create(ada.on("after"), {"lib/after": "new\n"})
create(ada, {"lib/added": "new\n"})
cli("undo", move.op, "--branch", "main" if CONTROL else "undo")
for name in ("undo", "before", "after")[CONTROL:]:
    ada.submit(name)
paths = sorted(tree(ada))
verdict(paths == ["src/added", "src/after", "src/before", "src/old"], paths)
