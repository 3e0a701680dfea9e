"""A branch edits src/f. Main deletes that file, and then moves src to lib. On the branch, Ada keeps the edit, and submits.
On a second branch she undoes main's delete of src/g, as one must in a protected path, and submits that.
Wrong: main has src/f and src/g beside lib, and no result says so.
Right: "a deleted file that a decision restores follows the moves since its delete" (conflicts.md), as does one that an undo restores.
With CONTROL=1 it all happens on main."""

from desk import *

main = up()
create(main, {"src/f": "1\n", "src/g": "2\n", "src/h": "3\n"})
first, second = (main if CONTROL else main.on(main.start_branch(it).name) for it in "ab")
edit = first.sign(first.read("src/f").append("more\n"), message="Edit")
CONTROL or first.send(edit)
_, delete = [main.land(main.read(it).delete(), message="Delete") for it in ("src/f", "src/g")]
main.land(ogv.move_directory("src", "lib"), message="Move")
CONTROL and first.send(edit)
first.decide(first.conflicts()[0], keep_all=True)
second.undo(delete.op)
CONTROL or [main.submit(it) for it in "ab"]
verdict(sorted(tree(main)) == ["lib/f", "lib/g", "lib/h"], tree(main))
