"""On his branch, Bob renames `api` to `legacy`, and then signs a new `api/v2`. The branch is merged just before that is sent.
Wrong: the file is at `legacy/v2`, and the result has nothing under `left`. The next submit puts it there on main.
Right: "An edit that races the merge is not lost: it stays on the branch" (branches.md), at the path that he gave it after his own move.
With CONTROL=1 it is sent before the merge."""

from desk import *

ada = up()
create(ada, {"api/v1": "one\n"})
bob = ogv.connect(key=new_key("bob"))
bob.start_branch("v2")
work = bob.on("v2")
work.land(ogv.move_directory("api", "legacy"), message="Retire the old one")
time.sleep(0.003)
change = work.sign(ogv.create("api/v2", "two\n", anew=True), message="Start the new one")
CONTROL or ada.submit("v2")
landed = work.send(change)
ada.submit("v2")
verdict(list(tree(ada)) == ["api/v2", "legacy/v1"], list(tree(ada)), "left:", landed.left)
