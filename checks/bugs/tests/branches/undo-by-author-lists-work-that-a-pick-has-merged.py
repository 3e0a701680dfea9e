"""Rex lands one change on main, and one on a branch. Ada picks the second onto her own branch, and submits that. So main has
two lines that blame gives to Rex. She runs `undo --author rex`.
Wrong: it succeeds with nothing `left`, but the picked line stays.
Right: it goes too, or the result lists its branch, as it does any other that it leaves (branches.md).
With CONTROL=1 she submits Rex's own branch."""

from desk import *

main = up()
create(main, {"f": "1\n", "g": "1\n"})
rex = agent(main, "rex")
rex.land(rex.read("f").append("bad\n"), message="First")
own = rex.on(rex.start_branch("rex").name)
work = own.land(own.read("g").append("bad\n"), message="Second")
main.latest()
CONTROL or main.on(main.start_branch("ada").name).pick(work.op)
main.submit("rex" if CONTROL else "ada")
need(main.blame("g")[1].author == "rex", main.blame("g"))
undo = main.undo(author="rex")
verdict(tree(main) == {"f": "1\n", "g": "1\n"} or undo.left, tree(main), undo.left)
