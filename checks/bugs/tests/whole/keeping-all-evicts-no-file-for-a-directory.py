"""Input: Ann puts a directory in the place of the file `conf`. Bob has landed an edit of it, with one of `readme`, so her change is held. Someone keeps all.
Without the fix: the result says that `conf` stays, but `conf/main` takes its path, and half of Bob's change is out of the tree.
Right: that is refused, as both cannot be there. Her side can still be kept."""

from desk import *

repo = up()
ann, bob = agent(repo, "ann"), agent(repo, "bob")
create(repo, {"conf": "old\n", "readme": "old\n"})
ann.latest(), bob.latest()
stale = ann.read("conf")
bob.land(*(bob.read(path).write("bob\n") for path in ("conf", "readme")), message="Edit")
held = ann.land(stale.delete(), ogv.create("conf/main", "ann\n"), message="Split")
held.held or unset("her change has landed")
status, answer = run("decide", held.conflicts[0], "--all")
if not status or tree(repo) != {"conf": "bob\n", "readme": "bob\n"}:
    verdict(False, answer, tree(repo))
cli("decide", held.conflicts[0], "--keep", held.op)
verdict(tree(repo) == {"conf/main": "ann\n", "readme": "bob\n"} and not list(repo.conflicts()), tree(repo))
