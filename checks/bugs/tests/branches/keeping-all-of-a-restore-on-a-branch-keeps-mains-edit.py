"""Ada restores a deleted file on a branch. On main, Al restores it too, changes a line, and deletes it. Ada keeps all.
Wrong: the file comes back without Al's line, which she never touched, and the merge takes that out of main.
Right: it has his line. With CONTROL=1 Al does not delete it."""

from desk import *

main = up()
create(main, {"f": "1\n2\n3\n", "g": "g\n"})
delete = main.land(main.read("f").delete(), message="Delete")
ada, al = main.on(main.start_branch("b").name), agent(main, "al")
ada.undo(delete.op)
al.undo(delete.op)
al.land(al.read("f").replace("2", "AL"), message="Edit")
CONTROL or al.land(al.read("f").delete(), message="Delete")
ada.latest()
for conflict in ada.conflicts():
    ada.decide(conflict, keep_all=True)
verdict(tree(ada).get("f") == "1\nAL\n3\n", tree(ada))
