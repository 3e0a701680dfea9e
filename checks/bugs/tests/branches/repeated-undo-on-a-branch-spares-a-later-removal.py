"""Al removes a line on main. On a branch, Ada undoes that, and Bob removes the line himself. She repeats her undo.
Wrong: the line is back. Right: nothing is left to undo. With CONTROL=1 it all happens on main."""

from desk import *

main = up()
create(main, {"users": "ann\nguest\nzoe\n"})
remove = lambda who: who.land(who.read("users").replace("guest\n", ""), message="Remove")
first = remove(agent(main, "al"))
main.latest()
name = "main" if CONTROL else main.start_branch("b").name
main.on(name).undo(first.op)
remove(agent(main, "bob").on(name))
before = tree(main.on(name))
with contextlib.suppress(ogv.Error):
    main.on(name).undo(first.op)
verdict(tree(main.on(name)) == before, tree(main.on(name)))
