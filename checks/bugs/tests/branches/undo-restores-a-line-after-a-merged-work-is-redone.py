"""Two works of one branch change lines far apart, and are merged. Both are undone. Ada then rewrites the line that the second
undo restored, redoes the first work, and undoes her rewrite.
Wrong: her line goes, but the old one "stays out, as what had put it there is undone", which is not so.
Right: an undo of replaced lines "restores the old ones" (conflicts.md). With CONTROL=1 the two works land on main."""

from desk import *

main = up()
create(main, {"f": "1\n2\n3\n4\n5\n6\n"})
work = main if CONTROL else main.on(main.start_branch("b").name)
edit = lambda repo, old, new: repo.land(repo.read("f").replace(old, new), message="Edit").op
first, second = edit(work, "5", "five"), edit(work, "2", "two")
CONTROL or main.submit("b")
undo, _ = main.undo(first), main.undo(second)
rewrite = edit(main, "2", "zwei")
main.undo(undo.op)
result = main.undo(rewrite)
verdict(tree(main) == {"f": "1\n2\n3\n4\nfive\n6\n"}, tree(main), result.left)
