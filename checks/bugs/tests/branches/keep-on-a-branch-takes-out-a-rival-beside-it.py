"""On a branch, Al rewrites a line. Meanwhile Bob lands a new line just above it on main. The conflict shows just those two
sides, and Ada keeps Al's.
Wrong: the file has both, as after `--all`. Neither side showed that text, and the result says nothing.
Right: "The kept side takes its rival's place. The rival's lines go" (conflicts.md). With CONTROL=1 it all happens on main."""

from desk import *

main = up()
create(main, {"f": "start\nsend()\nend\n"})
name = "main" if CONTROL else main.start_branch("b").name
al, bob = agent(main, "al").on(name), agent(main, "bob")
edit = al.sign(al.read("f").replace("send()", "send(lock=True)"), message="Lock")
CONTROL or al.send(edit)
bob.land(bob.read("f").splice(1, 1, "lock()\n"), message="Lock")
CONTROL and al.send(edit)
main.latest()
ada = main.on(name)
[conflict] = ada.conflicts()
need({(it.author, it.in_tree) for it in conflict.contenders} == {("bob", True), ("al", False)}, conflict)
result = ada.decide(conflict, keep="al")
verdict(tree(ada) == {"f": "start\nsend(lock=True)\nend\n"}, tree(ada), result.left, result.removed)
