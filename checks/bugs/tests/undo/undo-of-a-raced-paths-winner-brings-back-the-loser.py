"""On the two sides of a `regional` partition, Ada and Bob each create `f`. After the heal the one that waits is kept, which deletes
the one in the tree. The kept one's creation is then undone.
Wrong: there is no `f` and no conflict, and the result lists nothing as left. Right: the other file returns (conflicts.md, "Was held,
and has been kept"). CONTROL=1: there is no partition, and Bob's file is only sent late."""

# Known issue: UNWRITTEN undo-of-a-raced-paths-winner-brings-back-the-loser [lost work]

from clusterlab import *

confine()
cluster = Cluster("--placement", "regional")
urls = cluster.urls()
ada, bob = cluster.agent("ada", urls["east"]), cluster.agent("bob", urls["west"])
until_healed(ada, bob)
if not CONTROL:
    cli("cluster", "cut", cluster.dir, "west")
    until_apart(ada, bob)
late = bob.sign(ogv.create("f", "bob\n"), message="Bob")
landed = ada.land(ogv.create("f", "ada\n"), message="Ada")
if CONTROL:
    bob.observe(landed.token), bob.read("f")
bob.send(late)
cli("cluster", "heal", cluster.dir)
until_healed(ada, bob)
[conflict] = until(lambda: ada.latest() and ada.conflicts(), 30)
before = ada.read("f").text
[waiting] = [it for it in conflict.contenders if not it.in_tree]
ada.decide(conflict, keep=waiting.op)
left = ada.undo(waiting.op).left
got = [it.text for it in ada.checkout()]
verdict(got == [before] or ada.conflicts(), f"before the keep {before!r}, now {got}, left {left}")
