"""A branch of two works is merged. The first, which replaces a line, removes one and adds a file, is undone on main. Then that undo is undone, and so on.
Right: the tree goes back and forth between the two versions."""

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"f": numbers(9), "g": numbers(9), "h": "h\n"})
ada = c.client("ada")
ada.start_branch("b")
work = ada.on("b")
work.land(work.read("h").append("more\n"), message="More")
without = tree(work)
last = work.land(work.read("f").splice(2, 3, "ada\n"), work.read("g").splice(4, 5, ""), ogv.create("new", "new\n"), message="Work")
ada.submit("b")
merged, wrong = tree(ada), []
for wanted in without, merged, without:
    last = ada.undo(last.op)
    tree(ada) == wanted or wrong.append(tree(ada))
verdict(not wrong, wrong)
