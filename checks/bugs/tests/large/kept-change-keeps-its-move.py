# Input: one change of Bob's moves a text file of 52 MiB and edits a small file to match. Ann has edited the small file, so it is held. `decide` keeps Bob.
# Wrong: both files are reported as applied, but only the small one changes. The move is in neither the tree nor a conflict. A delete goes the same way.
# Right: the change is taken whole, as with a file of 40 MiB (CONTROL=1).
from clusterlab import *

cluster = Cluster(*PATIENT, *ONE)
ann, bob = cluster.client("ann", timeout=100), cluster.client("bob", timeout=100)
text = "".join(f"{number:0999}\n" for number in range((40 if CONTROL else 52) * 2**20 // 1000))
ann.land(ogv.create("old.csv", text), ogv.create("config", "data = old.csv\n"), message="base")
time.sleep(1.1)
bob.latest()
big, small = bob.read("old.csv", 0, 0), bob.read("config")
ann.land(ann.read("config").write("data = ./old.csv\n"), message="ann")
if not bob.land(big.move("new.csv"), small.write("data = new.csv\n"), message="Rename the data").held:
    unset("Bob's change is not held")
(conflict,) = bob.conflicts()
decided = bob.decide(conflict, keep="bob")
paths = [entry.path for entry in bob.ls()]
said = f"held: {decided.held}, {[(it.path, it.fate) for it in decided.files]}, left: {decided.left}, dropped: {decided.dropped}"
verdict(
    "new.csv" in paths,
    f"{said}; the tree has {paths} and {bob.read('config').text!r}; open conflicts: {len(bob.conflicts())}",
)
