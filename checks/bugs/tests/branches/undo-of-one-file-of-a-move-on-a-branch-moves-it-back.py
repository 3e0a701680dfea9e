"""On a branch, Ada moves src to lib, and then undoes that for one file: `undo OP src/f`.
Wrong: the undo succeeds with nothing `left`, but the file is still in lib.
Right: it is back in src, or the undo is refused or says so. With CONTROL=1 it all happens on main."""

from desk import *

main = up()
create(main, {"src/f": "f\n", "src/g": "g\n"})
work = main if CONTROL else main.on(main.start_branch("b").name)
move = work.land(ogv.move_directory("src", "lib"), message="Move")
try:
    undo = work.undo(move.op, paths=["src/f"])
except ogv.Error as refusal:
    verdict(True, refusal)
verdict(sorted(tree(work)) == ["lib/g", "src/f"] or undo.left, tree(work), undo.files, undo.left)
