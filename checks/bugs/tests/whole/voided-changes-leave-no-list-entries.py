"""Input: regional placement, `CHANGELOG=all`, and a cut. Bob (west) changes `x` and `y`. Ada (east) lands two changes, one after the other,
each of which adds a line to `x` and an entry to the list. The network heals.
Without the fix: her lines in `x` are held, and both of her entries are in the list, for good.
Right: each of her changes is held whole. CONTROL=1: she lands only the first."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({".ogvrules": "CHANGELOG=all\n", "CHANGELOG": "old\n", "x": "old\n", "y": "old\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
steps = [(bob, "bob", "y"), (ada, "ada1", "CHANGELOG"), (ada, "ada2", "CHANGELOG")]
for repo, name, other in steps[: 2 if CONTROL else 3]:
    if (
        repo.land(*(repo.read(path).append(f"{name}\n") for path in ("x", other)), message=name).held
        is not False
    ):
        unset("a change was held during the cut")
c.admin("heal")
until_healed(ada, bob)
until(lambda: tree(ada)["x"] == "old\nbob\n", 20) or unset("Ada's changes did not lose")
time.sleep(10)  # For a node to void her changes, and then to keep their entries if it will.
verdict(until(lambda: "ada" not in tree(ada)["CHANGELOG"], 10, 0.5), f"{tree(ada)}, conflicts {listed(ada)}")
