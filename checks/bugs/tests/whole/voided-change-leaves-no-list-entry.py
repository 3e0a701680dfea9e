"""Input: regional placement, `CHANGELOG=all`, and a cut. Bob (west) and Ada (east) each change the same line of `x`, with an entry in the list.
Without the fix: at the heal a node keeps both entries, by a decision that copies Ada's, and voids her change. The list has her entry, and `x` lacks her edit.
Right: her change is held whole. CONTROL=1: Bob adds no entry, so no node decides the list."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({".ogvrules": "CHANGELOG=all\n", "CHANGELOG": "old\n", "x": "old\n", "y": "old\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
for repo, name, other in ((bob, "bob", "y" if CONTROL else "CHANGELOG"), (ada, "ada", "CHANGELOG")):
    edits = repo.read("x").write(f"{name}\n"), repo.read(other).append(f"{name}\n")
    if repo.send(repo.sign(*edits, message=name)).held:
        unset("a change was held during the cut")
c.admin("heal")
voids = lambda: sum(node["metrics"].get("voided_claims_total", 0) for node in c.status().values())
if not until(lambda: ada.latest() and ada.complete and voids(), 30) or tree(ada)["x"] != "bob\n":
    unset("Ada's change did not lose")
has_entry = lambda: "ada" in tree(ada)["CHANGELOG"]
until(has_entry, 3)
verdict(until(lambda: not has_entry(), 15, 0.5), f"{tree(ada)}, conflicts {listed(ada)}")
