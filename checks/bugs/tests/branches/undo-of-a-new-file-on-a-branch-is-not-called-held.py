"""Ada creates a file on a branch, and undoes that.
Wrong: the file is gone, but the undo answers `Held`, and names a conflict that does not exist. Right: it has landed. `CONTROL=1` undoes an edit of an old file."""


from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"f": "f\n"})
ada = c.client("ada")
ada.start_branch("b")
work = ada.on("b")
change = work.land(work.read("f").append("more\n") if CONTROL else ogv.create("new", "new\n"), message="Add")
undone = cli("undo", change.op, "--branch", "b", who="ada")
(tree(work), listed(work)) == ({"f": "f\n"}, []) or unset("the undo has not worked")
verdict(not undone["held"] and not undone["conflicts"], {key: undone[key] for key in ("held", "conflicts")}, "and the branch has no conflict")
