"""Input: `global` placement in two regions of three nodes, and a cut between them. Ada lands an edit in east. Five seconds later Bob
lands a stale edit of the same line in west.
Without the fix: each side has most seats of one group, so both are told that they have landed. At the heal Bob's pushes Ada's out.
Right: with `global` placement, a stale edit is held or refused, and pushes nothing out."""

from clusterlab import *

c = Cluster("--nodes", "6", "--regions", "2", "--outlive", "machine")
paths = [f"f{n}" for n in range(4)]
c.fill({path: "old\n" for path in paths})
ada, bob = c.client("ada", "east-1", timeout=10), c.client("bob", "west-1", timeout=10)
ada.latest(), bob.latest()
stale = [bob.sign(file.write("bob\n"), message="stale") for file in bob.read_many(paths)]
CONTROL or c.admin("cut", "west")
time.sleep(2)
first = [ada.land(ada.read(path).write("ada\n"), message="first").held for path in paths]
time.sleep(5)
try:
    second = [bob.send(change).held for change in stale]
except ogv.Error as error:
    second = error
c.admin("heal")
until(c.is_ready, 30)
now = until(lambda: (t := tree(ada)) and ada.complete and t, 30)
verdict(set(now.values()) == {"ada\n"}, f"held: {first}, {second}; the tree is {now}")
