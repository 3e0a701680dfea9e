"""Bob's three new lines are held in a conflict on a branch, and someone drops them.
Wrong: the result says that 0 of his lines were dropped. Right: 3, as on main, which `CONTROL=1` uses."""

from wires import *

repo = up()
repo.land(ogv.create("f", "old\n"), message="Add"), repo.start_branch("b")
bob = agent(repo, "bob")
on_main, on_branch = repo.read("f"), bob.on("main" if CONTROL else "b")
his = on_branch.read("f").write("one\ntwo\nthree\n")
lands = [(repo, on_main.write("new\n")), (on_branch, his)]
for client, edit in lands if CONTROL else reversed(lands):
    client.land(edit, message="Edit")
there = repo.on("main" if CONTROL else "b")
there.latest()
decided = there.decide(there.conflicts()[0], drop=True)
dropped = [(it.author, it.lines) for it in decided.dropped]
verdict(dropped == [("bob", 3)], dropped)
