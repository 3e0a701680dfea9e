"""On a branch, Bob moves `src` to `lib` and edits `build`, where he is held. Ada adds `lib/new`, and drops his held edit.
Wrong: the directory goes back to `src`, her file stays alone in `lib`, and the result does not say so.
Right: "the rest stays, and the result says so, if later work builds on it" (branches.md), or her file goes back too.
CONTROL=1: she undoes his change instead."""

from desk import *

ada = up()
create(ada, {"build": "src\n", "src/old": "old\n"})
hers = ada.on(ada.start_branch("work").name)
his = agent(ada, "bob").on("work")
build = his.read("build")
hers.land(hers.read("build").write("src tests\n"), message="Hers")
his.latest()
move = his.land(build.write("lib\n"), ogv.move_directory("src", "lib"), message="Move")
need(move.held and "lib/old" in tree(hers), "the move is not held in one file")
create(hers, {"lib/new": "new\n"})
left = (hers.undo(move.op) if CONTROL else hers.decide(hers.conflicts()[0], drop=True)).left
directories = {path.split("/")[0] for path in tree(hers) if "/" in path}
verdict(len(directories) == 1 or left, tree(hers), left)
