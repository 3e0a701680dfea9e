"""Ada changes two files on main, and undoes that in one. A branch undoes her undo, and is merged, so main has all of the
change again. On another branch she undoes the change.
Wrong: only one of the files is taken back, and the result does not name the other. Right: both are.
With CONTROL=1 her undo is undone on main."""

from desk import *

ada, files = up(), {"f": "1\n2\n3\n", "g": "1\n2\n3\n"}
create(ada, files)
change = ada.land(*(ada.read(it).replace("2", "BAD") for it in files), message="Change")
undo = ada.undo(change.op, paths=["f"])
if CONTROL:
    ada.undo(undo.op)
else:
    ada.on(ada.start_branch("redo").name).undo(undo.op)
    ada.latest()
    ada.submit("redo")
need(all("BAD" in it for it in tree(ada).values()), "the change is not back")
branch = ada.on(ada.start_branch("b").name)
result = branch.undo(change.op)
verdict(tree(branch) == files, tree(branch), result.left)
