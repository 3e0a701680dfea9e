"""On a branch, Ada moves `src` to `lib`, and lands one more change. Bob adds `src/new` on main, which the move takes along when the branch is merged. Then the move's work is undone on main.
Wrong: all but Bob's file go back to `src`. His stays in `lib`, where only the undone move had put it, and `left` is empty.
Right: it goes back too, or the result names it, or the undo is refused. `CONTROL=1` leaves out the branch's other change."""

# Known issue: Undoing a merged branch's directory move can silently leave behind files that were added on main and carried along by the merge. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"src/old": "old\n", "notes": "notes\n"})
ada, bob = c.client("ada"), c.client("bob")
ada.start_branch("b")
work = ada.on("b")
move = work.land(ogv.move_directory("src", "lib"), message="Move")
CONTROL or work.land(work.read("notes").append("more\n"), message="Notes")
bob.land(ogv.create("src/new", "new\n"), message="Add")
ada.submit("b")
sorted(tree(ada)) == ["lib/new", "lib/old", "notes"] or unset(tree(ada))

status, undone = run("undo", move.op, who="ada")
paths = sorted(tree(ada))
verdict(status or undone["left"] or paths == ["notes", "src/new", "src/old"], paths, "left:", undone.get("left"))
