"""Ada moves `<0>` down, removes it with its neighbour, and adds a line. She undoes the last two. Gil makes those changes in Git, which is held.
Wrong: keeping his side leaves `<0>`. Right: it gives his file. With CONTROL=1 she types the lines again."""

from imported import *

ada = start_from_git({"f": numbers(9)})
moved = numbers(9).replace("<0>\n", "").replace("<7>\n", "<0>\n<7>\n")
short = moved.replace("<0>\n<7>\n", "")
ada.land(ada.read("f").write(moved), message="Move")
removal = ada.land(ada.read("f").write(short), message="Remove")
ada.undo(ada.land(ada.read("f").write("gil\n" + short), message="Add").op)
ada.land(ada.read("f").write(moved), message="Again") if CONTROL else ada.undo(removal.op)
commit_all({"f": f"gil\n{short}end\n"}, "Tidy"), cli("git", "import", "g"), ada.latest()
conflicts = ada.conflicts()
need(len(conflicts) == 1, "his commit is not held")
ada.decide(conflicts[0], keep=next(it.op for it in conflicts[0].contenders if not it.in_tree))
verdict(tree(ada)["f"] == f"gil\n{short}end\n", tree(ada))
