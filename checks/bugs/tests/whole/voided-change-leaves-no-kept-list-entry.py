"""Input: regional placement, `CHANGELOG=all`. Ada (east) reads the list, and then adds another entry. In a cut, Bob (west) changes `x` and `y`. Ada signs a change to `x`
with an entry, stores it, and sends it. It lands, and its entry is stale.
Happens: a node keeps the entry, by a copy. The heal voids her change, and the copy stays in the list.
Right: her change is held whole. CONTROL=1: her entry is not stale."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({".ogvrules": "CHANGELOG=all\n", "CHANGELOG": "old\n", "x": "old\n", "y": "old\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest(), bob.latest()
files = ada.read_many(["x", "CHANGELOG"])
CONTROL or bob.observe(ada.land(ada.read("CHANGELOG").append("earlier\n"), message="entry").token)
bob.read("x")
c.admin("cut", "west")
until_apart(ada, bob)
bob.land(*(bob.read(path).append("bob\n") for path in "xy"), message="bob")
time.sleep(1.1)
ada.send(ogv.Change(bytes(ada.sign(*(file.append("ada\n") for file in files), message="ada"))))
"ada" in ada.read("x").text or unset("her change did not land in the cut")
until(lambda: "ada" in ada.read("CHANGELOG").text, 25)  # For a node to keep it, if it will.
c.admin("heal")
until_healed(ada, bob)
until(lambda: tree(ada)["x"] == "old\nbob\n", 20) or unset("Ada's change did not lose")
verdict(until(lambda: "ada" not in tree(ada)["CHANGELOG"], 16, 0.5), f"{tree(ada)}, conflicts {listed(ada)}")
