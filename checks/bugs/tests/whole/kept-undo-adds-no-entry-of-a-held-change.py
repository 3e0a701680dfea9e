# Regional cut, CHANGELOG=all. Ada (east) lands one (x + entry), two (z + entry) and undoes two. Bob (west) has changed x, so the heal holds `one`, and her undo with it.
# `--all` on the undo must not put the entry of `one`, which is still held, in the list. CONTROL=1: the entry of `two` is at the top, not beside the other.
from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({".ogvrules": "CHANGELOG=all\n", "CHANGELOG": "old\n", "x": "old\n", "y": "old\n", "z": "old\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest(), bob.latest()
c.admin("cut", "west"); until_apart(ada, bob)
bob.land(*(bob.read(p).append("bob\n") for p in "xy"), message="bob")
ada.land(*(ada.read(p).append("one\n") for p in ("x", "CHANGELOG")), message="one")
log = ada.read("CHANGELOG")
two = ada.land(ada.read("z").append("two\n"), log.splice(0, 0, "two\n") if CONTROL else log.append("two\n"), message="two")
ada.undo(two.op, message="undo")
c.admin("heal"); until_healed(ada, bob)
until(lambda: tree(ada)["x"] == "old\nbob\n", 45) or unset("Ada's change did not lose")
time.sleep(14)
waiting = lambda: [(x, [e.message for e in x.contenders if not e.in_tree]) for x in ada.conflicts()]
print(tree(ada), [(x.kind, w) for x, w in waiting()])
for x, w in waiting():
    w == ["undo"] and ada.decide(x, keep_all=True)
time.sleep(3); now = tree(ada)
verdict(now["CHANGELOG"] == "old\n" and now["z"] == "old\n", now, [(x.kind, w) for x, w in waiting()])
