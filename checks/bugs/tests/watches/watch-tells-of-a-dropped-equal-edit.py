"""Input: one node. Ada and Bob each raise a counter from 1 to 2. Bob's edit is held in a conflict of kind `equal`, and Ada keeps hers. Bob's watch
goes on from a token from before, as after an outage.
Without the fix: it has no notice. His increment is gone, and he is not told.
Right: the author of a held edit is told. CONTROL=1: Bob writes 3."""

from clusterlab import *

c = Cluster("--nodes", "1", "--regions", "1")
c.fill({"count": "1\n"})
ada, bob = c.client("ada"), c.client("bob")
token, edit = bob.latest(), bob.read("count").write("3\n" if CONTROL else "2\n")
first = ada.land(ada.read("count").write("2\n"), message="ada")
held = bob.land(edit, message="bob")
if not held.held:
    unset("Bob's edit was not held")
ada.latest()
bob.observe(ada.decide(ada.conflicts()[0], keep=first.op).token)
told = [
    it.happened
    for update in bob.watch(mine=True, after=token, timeout=3)
    for it in update.notices
    if it.op == held.op
]
verdict(bool(told), f"Bob's watch told him {told}")
