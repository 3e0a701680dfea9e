# Known issue: If you undo a change whose lines a merged branch has replaced too, the old lines come back in silence, or the result names whoever merged and not their author. Check with `ogv blame`. [wrong answer]
"""Wrong answer: an undo says that whoever merged a branch has changed a line, and not the author of that line.

With a queue, every such line is "changed by ci", in an operation that may merge many branches. So one cannot tell whom to ask, or
which work to undo first. `blame` has the right author for the same line.

Promise (docs/conflicts.md, "ogv undo"): "The result lists what it had to leave, and who has changed that since."
docs/branches.md: "each line keeps its author", and "Submitting a branch does not make it yours".

Steps: Al changes two lines. Bob rewrites one on a branch, which the key `ci` submits. Al's change is undone.
CONTROL=1 has Bob land on main.

Cause: the reason under `left` (edit/src/undoing/restore.rs) names the signer of the edit that removed the line, and not the credit that a merge carries."""

from desk import *

ada = up()
al, bob = agent(ada, "al"), agent(ada, "bob")
new_key("ci", "--agent")
create(ada, {"f": numbers(9)})
al.latest()
file = al.read("f")
change = al.land(file.replace("<1>", "al 1"), file.replace("<7>", "al 7"), message="Al's")
bob.latest()
CONTROL or bob.start_branch("work", message="Bob's")
work = bob if CONTROL else bob.on("work")
work.land(work.read("f").replace("al 7", "bob 7"), message="Bob's")
CONTROL or cli("submit", "work", who="ci")
ada.latest()
need(ada.blame("f")[7].author == "bob", "the line should be Bob's")

reasons = [it["reason"] for it in cli("undo", change.op)["left"]]
verdict(any("bob" in it for it in reasons), reasons)
