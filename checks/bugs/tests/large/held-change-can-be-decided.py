# Input: Bob changes one line of a text file of 52 MiB, and a small file too. Ann has changed that line, so his change is held.
# Wrong: keep, keep-all and drop are each refused with unsupported_version, "upgrade the client", and undo is refused too. It stays open for ever.
# Right: keeping Bob lands both of his edits, as it does with a file of 40 MiB (CONTROL=1).
from clusterlab import *

cluster = Cluster(*PATIENT, *ONE)
ann, bob = cluster.client("ann", timeout=100), cluster.client("bob", timeout=100)
text = "".join(f"{number:0999}\n" for number in range((40 if CONTROL else 52) * 2**20 // 1000))
ann.land(ogv.create("big.txt", text), ogv.create("small.txt", "one\n"), message="base")
time.sleep(1.1)
bob.latest()
big, small = bob.read("big.txt", 5, 6), bob.read("small.txt")
ann.land(ann.read("big.txt", 5, 6).splice(5, 6, "ann\n"), message="ann")
held = bob.land(big.splice(5, 6, "bob\n"), small.append("two\n"), message="bob")
if not held.held:
    unset("Bob's change is not held")
errors = {}
ways = {
    "keep": lambda it: bob.decide(it, keep="bob"),
    "all": lambda it: bob.decide(it, keep_all=True),
    "drop": lambda it: bob.decide(it, drop=True),
    "undo": lambda it: bob.undo(held.op),
}
for name, way in ways.items():
    try:
        [way(conflict) for conflict in bob.conflicts()]
    except ogv.Error as error:
        errors[name] = f"{error.code}: {error}"
verdict(not errors and bob.read("big.txt", 5, 6).text == "bob\n", errors or "it is kept")
