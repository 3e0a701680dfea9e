# One node, CHANGELOG=all. Ada signs `one` (a stale x, and an entry), and on top of it `two` (z, and an entry just above the first). `one` is held, and she undoes `two`.
# Right: neither the undo, nor `--all` on it if it is held, puts the entry of `one` in the list. CONTROL=1: the entry of `two` is at the top, not beside the other.
from clusterlab import *

c = Cluster(*ONE)
c.fill({".ogvrules": "CHANGELOG=all\n", "CHANGELOG": "old\n", "x": "old\n", "z": "old\n"})
ada, bob = c.client("ada"), c.client("bob")
x, z, log = ada.read_many(["x", "z", "CHANGELOG"])
bob.land(bob.read("x").append("bob\n"), message="bob")
one, at = ada.sign(x.append("one\n"), log.append("one\n"), message="one"), 0 if CONTROL else 1
two = ada.sign(z.append("two\n"), one.applied_to(log).splice(at, at, "two\n"), message="two")
ada.send(one).held and not ada.send(two).held or unset("only the first was to be held")
ada.undo(two.op, message="undo")
waiting = lambda: [(x, [e.message for e in x.contenders if not e.in_tree]) for x in ada.conflicts()]
for x, w in waiting():
    w == ["undo"] and ada.decide(x, keep_all=True)
now = tree(ada)
verdict(now["CHANGELOG"] == "old\n" and now["z"] == "old\n", now, [(x.kind, w) for x, w in waiting()])
