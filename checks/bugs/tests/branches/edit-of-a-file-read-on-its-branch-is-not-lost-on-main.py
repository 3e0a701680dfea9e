"""A program creates a file on a branch, reads it there, and submits the branch. Main now has that very file. The program lands one more change on main:
an edit of the file as it has read it, and an edit of another file.
Wrong: the change is acknowledged, with `held` false, and the other file's edit is in the tree. The first edit is in neither the tree nor a conflict.
Right: the change is in the tree whole, or held whole in a conflict, or refused. `CONTROL=1` reads the file again after the merge."""


from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"caller": "old\n"})
ada = c.client("ada")
ada.start_branch("b")
work = ada.on("b")
work.land(ogv.create("library", "one\n"), message="Add")
library = work.read("library")
ada.submit("b")
before = tree(ada)
before["library"] == library.text or unset(before)

library = ada.read("library") if CONTROL else library
try:
    landed = ada.land(library.append("two\n"), ada.read("caller").append("uses two\n"), message="Two")
except ogv.Error as refusal:
    verdict(tree(ada) == before, "refused:", refusal)
wanted = before if listed(ada) else {"caller": "old\nuses two\n", "library": "one\ntwo\n"}
verdict(tree(ada) == wanted, f"saved: {landed.saved}, held: {landed.held}, conflicts: {listed(ada)}, tree: {tree(ada)}")
