"""Input: a file with an open conflict is moved from `old` to `new`. Ada watches `new`, from before the move.
Without the fix: she hears of the file, and never of its conflict.
Right: that conflict is among the update's, as it is now in `ogv conflicts new`. A watch of the whole tree does not list it again.
"""

from clusterlab import *

cluster = Cluster(*PATIENT, *ONE).as_default()
ada, bob = cluster.agent("ada"), cluster.agent("bob")
bob.observe(ada.land(ogv.create("old/a", "base\n"), message="base").token)
stale = bob.read("old/a").write("bob\n")
time.sleep(1.1)
ada.land(ada.read("old/a").write("ada\n"), message="first")
bob.land(stale, message="stale").held or unset("it was not held")
since = ada.latest()
ada.land(ada.read("old/a").move("new/a"), message="move").held and unset("the move was held")
told = lambda *scope: [it["path"] for update in cluster.watched("ada", since, *scope) for it in update["conflicts"]]
heard = told("new"), told()
verdict(heard == (["new/a"], []), heard)
