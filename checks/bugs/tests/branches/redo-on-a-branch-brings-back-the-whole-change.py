"""On a branch, Ada lands a change to two files, and undoes it. Main changes the line below hers in one of them. Ada undoes her undo.
Wrong: it succeeds, but only the other file gets her line back. The first file's edit is in neither the tree nor a conflict, `left` is empty, and the branch can be merged so.
Right: both come back, or the first waits in a conflict, or the undo is refused or says what it left. `CONTROL=1` lets main change a line further away."""

# Known issue: Undoing an undo on a branch silently restores only part of the change if main has edited an adjacent line. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"def": numbers(9), "use": numbers(9)})
ada, bob = c.client("ada"), c.client("bob")
ada.start_branch("b")
work = ada.on("b")
change = work.land(*(work.read(path).splice(2, 3, "renamed\n") for path in ("def", "use")), message="Rename")
undo = work.undo(change.op)
at = 7 if CONTROL else 3
bob.land(bob.read("def").splice(at, at + 1, "bob\n"), message="Main moves")

status, redone = run("undo", undo.op, "--branch", "b", who="ada")
back = [path for path, text in tree(work).items() if "renamed" in text]
verdict(
    len(back) == 2 or listed(work) or (not back if status else redone["left"]),
    f"the change is back in {back}; conflicts: {listed(work)}; left: {redone.get('left')}",
)
