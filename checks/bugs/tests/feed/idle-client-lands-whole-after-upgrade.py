# Input: a client connects to a repository at level 0, and lands. `cluster upgrade` ends, and the same client lands a change to two files, one of them stale.
# Right: the first is refused with the command to run, and saves nothing. The second is held whole.
from clusterlab import *

c = Cluster(*ONE, *restoring("empty-at-level-0"))
ada, bob = c.client("ada"), c.client("bob")
try:
    verdict(False, ada.land(ogv.create("early", "text\n"), message="early"))
except ogv.Error as error:
    refusal = f"{error} {error.hint}"
cli("cluster", "upgrade", c.dir)
ada.land(*(ogv.create(path, "old\n") for path in "ab"), message="start")
edits = [ada.read(path).write("ada\n") for path in "ab"]
bob.latest()
bob.land(bob.read("a").write("bob\n"), message="bob")
ada.land(*edits, message="both files")
verdict("cluster upgrade" in refusal and c.tree() == {"a": "bob\n", "b": "old\n"}, refusal, c.tree())
