# Input: a decision has brought a file back to a path that Bob's file has, so it waits in a conflict. An unrelated pack is damaged. Bob then lands a change that makes his file
# executable and edits `g`, and Ada lands one on top of that. The admin runs `accept-loss --yes`. Nobody has worked since the loss.
# Without the fix: the rescue takes the old conflict for a clash, and voids Bob's change and Ada's. Both leave the tree.
# Right: but for the lost file, the tree is as it was. CONTROL=1 leaves the decision out.
from rescue import *

serve("ada", "bob")
ada, bob = who("ada"), who("bob")
ada.land(*(ogv.create(path, "old\n") for path in "fgh"), message="start")
stale = ada.read("f")
time.sleep(1.2)  # Edits made in the same second as the file rank lower.
bob.latest()
bob.land(bob.read("f").delete(), message="delete")
held = ada.land(stale.write("ada\n"), message="edit")
bob.land(ogv.create("f", "bob\n"), message="another f")
CONTROL or ada.decide(ada.at(ada.latest()).conflicts()[0], keep=held.op)
log = log_of(land_unrelated)
ada, bob = who("ada"), who("bob")
bob.latest()
bob.land(bob.read("f").chmod("executable"), bob.read("g").write("bob\n"), message="bob").held and unset(
    "held"
)
ada.latest()
ada.land(*(ada.read(path).append("ada\n") for path in "gh"), message="on top").held and unset("held")
tree = lambda: {it.path: it.text for it in who("ada").checkout() if it.path != "x"}
before = tree()
damage(log)
status, answer = server.admin("accept-loss", "--yes")
status and unset(answer)
verdict(tree() == before, "it was", before, "and is", tree(), "held:", answer.get("held"))
