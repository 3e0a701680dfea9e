# Input: the pack with the nodes' own grant is lost to damage. In a later, sound pack one stale edit of Bob's is held. Bob then lands three
# unrelated new files, and Ada edits one. The admin runs `accept-loss --yes`, twice.
# Without the fix: all of that landed work is given up, although none of it needs anything that was lost.
# Right: it is saved again. CONTROL=1 has the grant in a sound pack.
from lostgrant import *

log = start("fg")
bob, ada = who("bob"), who("ada")
stale = bob.read("g").write("bob, stale\n")
time.sleep(1.1)
ada.land(ada.read("g").write("ada, landed\n"), message="first")
bob.land(stale, message="stale").held or unset("it was not held")
for n in range(3):
    bob.land(ogv.create(f"new{n}", "bob\n"), message="other work").held and unset("it was held")
ada.latest()
ada.land(ada.read("new0").append("ada\n"), message="on top").held and unset("it was held")
lose(log)
repo = who("ada")
tree = {it.path: it.text for it in repo.at(repo.latest()).checkout()}
verdict(tree.get("new0") == "bob\nada\n" and "new2" in tree and tree["g"] == "ada, landed\n", tree)
