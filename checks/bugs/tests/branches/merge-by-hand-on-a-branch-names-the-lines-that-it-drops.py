"""Al and Bob clash on a branch. Ada records a merged file that has nothing of Bob's.
Wrong: the result's `dropped` is empty. Right: it "tells whose lines it removed or dropped" (conflicts.md).
With CONTROL=1 it all happens on main."""

from desk import *

main = up()
create(main, {"f": "1\n2\n3\n"})
name = "main" if CONTROL else main.start_branch("b").name
ada, al, bob = [it.on(name) for it in (main, agent(main, "al"), agent(main, "bob"))]
for who, edit in [(al, al.read("f").replace("2", "AL")), (bob, bob.read("f").replace("2", "BOB"))]:
    who.latest()
    who.land(edit, message="Edit")
ada.latest()
[conflict] = ada.conflicts()
result = ada.decide(conflict, content="1\nAL\nmore\n3\n")
verdict([it.author for it in result.dropped] == ["bob"], result.dropped, tree(ada))
