"""On main, one change adds two lines, and a second removes one of those. The first is undone. Ada then undoes the second on a
branch, as one must in a protected path.
Wrong: the line of the undone change is back, and the result does not say so.
Right: "a line that was undone does not return with a later undo of something else" (conflicts.md).
With CONTROL=1 she undoes it on main."""

from desk import *

main = up()
create(main, {"f": "1\n2\n3\n4\n5\n"})
write = lambda text: main.land(main.read("f").write(text), message="Edit").op
bad, removal = write("bad\n1\n2\n3\nworse\n4\n5\n"), write("bad\n1\n2\n3\n5\n")
main.undo(bad)
ada = main if CONTROL else main.on(main.start_branch("b").name)
with contextlib.suppress(ogv.Error):
    ada.undo(removal)
verdict("worse" not in tree(ada)["f"], tree(ada))
