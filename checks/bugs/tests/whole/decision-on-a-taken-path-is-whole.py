"""Input: Ada's change to `util` and `main` is held whole, because Bob has deleted `util`. Bob creates another `util`. Someone
decides to keep Ada's change.
Happens: her edit of `main` enters the tree, and her `util` does not: it waits in a new conflict over its path.
Right: Whole. The change is taken whole, or stays held whole until the path is free."""

from clusterlab import *

c = Cluster("--nodes", "1", "--regions", "1")
c.fill({"util": "def old(): ...\n", "main": "old()\n"})
ada, bob = c.client("ada"), c.client("bob")
edits = [ada.read("util").write("def new(): ...\n"), ada.read("main").write("new()\n")]
bob.land(bob.read("util").delete(), message="drop util")
if not ada.land(*edits, message="rename").held:
    unset("Ada's change was not held")
bob.latest()
bob.land(ogv.create("util", "def other(): ...\n"), message="another util")
try:
    print("held:", bob.decide(bob.conflicts()[0], keep="ada").held)
except ogv.Error as error:
    print("refused:", error)
now = tree(ada)
verdict((now["main"] == "new()\n") == (now["util"] == "def new(): ...\n"), f"{now}, conflicts {listed(ada)}")
