"""On a branch with other work, Al deletes a file and a line. That is merged, and undone. Bob then rewrites the file, and later
deletes it and that line himself. Someone undoes Al's work once more: on a branch, and on main.
Wrong: both succeed, and take back Bob's change, with his file. Neither result names him.
Right: nothing is left to undo, as an undo "spares everyone else's later work" (conflicts.md).
With CONTROL=1 it all happens on main."""

from desk import *

main = up()
create(main, {"users": "ann\nguest\nzoe\n", "key": "old\n"})
name = "main" if CONTROL else main.start_branch("b").name
al, bob = agent(main, "al").on(name), agent(main, "bob")
al.land(ogv.create("other", "x\n"), message="Other work")
remove = lambda who: who.land(who.read("users").replace("guest\n", ""), who.read("key").delete(), message="Remove")
work = remove(al)
main.latest()
CONTROL or main.submit(name)
main.undo(work.op)
bob.latest()
bob.land(bob.read("key").write("secret\n"), message="Oops")
remove(bob)
before, got = tree(main), []
for repo in [main] if CONTROL else [main.on(main.start_branch("again").name), main]:
    with contextlib.suppress(ogv.Error):
        repo.undo(work.op)
    got.append(tree(repo))
verdict(all(it == before for it in got), got)
