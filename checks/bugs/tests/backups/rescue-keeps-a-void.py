# Input: the pack with the nodes' own grant is lost to damage. In later, sound packs, a node has published Ada's change to g and h,
# and voided Bob's. The admin runs `accept-loss --yes`, twice.
# Without the fix: a change is saved again without the nodes' steps. The held one enters the tree, or the landed one leaves it.
# Right: g and h are as they were, and Bob's change is held. CONTROL=1 has the grant in a sound pack.
from rescue import *

log = start_with_own_grant("fgh")
ada, bob = who("ada"), who("bob")
stale = bob.sign(*(bob.read(path).write("bob\n") for path in "gh"), message="two files")
ada.land(*(ada.read(path).write("ada\n") for path in "gh"), message="first").held and unset("it was held")
bob.send(stale).held or unset("it was not held")
lose(log)
ada = who("ada")
now = lambda: ada.at(ada.latest())
state = lambda: (
    [now().read(path).text for path in "gh"],
    [it.kind for it in now().conflicts() if it.path != "f"],
)
verdict(until(lambda: state() == (["ada\n"] * 2, ["held_change"]), 10), state())
