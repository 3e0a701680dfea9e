"""On a branch, Al and Bob each add an equal line in one place, and Ada keeps all.
Wrong: the file has only Al's, and the result does not say so.
Right: "If two contenders each wrote an equal line, those are two lines, and both stay" (conflicts.md).
With CONTROL=1 it all happens on main."""

from on_branch import *

main = up()
create(main, {"f": "1\n2\n3\n"})
name, ada, al, bob = three_authors(main)
for who, edit in [(al, al.read("f").replace("3\n", "+1\n3\n")), (bob, bob.read("f").replace("3\n", "+1\n3\n"))]:
    who.latest()
    who.land(edit, message="Edit")
ada.latest()
[conflict] = ada.conflicts()
result = ada.decide(conflict, keep_all=True)
verdict(tree(ada)["f"].count("+1") == 2, tree(ada), result.dropped, result.left)
