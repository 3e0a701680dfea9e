"""Both sides of a `regional` partition create `f`, and after the heal one file waits for the path. Ada reads that conflict.
An edit of the waiting file is saved, and then she drops the file as she had read it.
Right: the tree is as it was, and the edit that she had not seen is in an open conflict."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({"other": "old\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
ada.land(ogv.create("f", "ada\n"), message="ada"), bob.land(ogv.create("f", "bob\n"), message="bob")
files = {"ada\n": ada.read("f"), "bob\n": bob.read("f")}
c.admin("heal")
until(lambda: all(listed(it) and it.complete for it in (ada, bob)), 30) or unset("the cut did not heal")
[conflict], before = ada.conflicts(), tree(ada)
del files[before["f"]]
late = bob.land(files.popitem()[1].append("late\n"), message="late")
ada.latest()
ada.decide(conflict, drop=True)
verdict(tree(ada) == before and bool(listed(ada)), tree(ada), listed(ada))
