# One node, CHANGELOG=all. Ada signs three changes ahead: `one` (stale x + entry), `two` (y + entry), and `fix`, which replaces two's entry. The conflict that has `fix` gets `--all`.
# Right: `one` is all in or all out, and the replaced entry is gone. CONTROL=1: `one` is kept first.
from clusterlab import *

c = Cluster(*ONE); c.fill({".ogvrules": "CHANGELOG=all\n", **dict.fromkeys(("x", "y", "CHANGELOG"), "old\n")})
ada, bob = c.client("ada"), c.client("bob")
x, y, log = ada.read_many(["x", "y", "CHANGELOG"])
bob.land(bob.read("x").append("bob\n"), message="bob")
one = ada.sign(x.append("one\n"), log.append("one\n"), message="one"); log = one.applied_to(log)
two = ada.sign(y.append("two\n"), log.append("tow\n"), message="two"); log = two.applied_to(log)
fix = ada.sign(log.splice(2, 3, "two\n"), message="fix")
ada.send(one).held or unset("it landed"); ada.send(two), ada.send(fix)
until(lambda: "tow" in tree(ada)["CHANGELOG"], 20); time.sleep(3)
for name in ["one", "fix"] if CONTROL else ["fix"]:
    ada.latest()
    [ada.decide(it, keep_all=True) for it in list(ada.conflicts()) if any(e.message == name and not e.in_tree for e in it.contenders)]; time.sleep(1)
print(tree(ada), listed(ada))
[ada.decide(it, drop=True) for it in list(ada.conflicts())]
now = tree(ada)
verdict(("one" in now["x"]) == ("one" in now["CHANGELOG"]) and "tow" not in now["CHANGELOG"], "after a drop of what is left:", now)
