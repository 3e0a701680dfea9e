"""Input: regional placement, and a cut. Ada (east) makes a small edit far down in `x`, and Bob (west) one in `y`. Then each changes the first line of both files.
Without the fix: at the heal Ada's change is the deeper in `x`, and Bob's in `y`. Nodes void both. The tree has neither, and each is held against nobody.
Right: of two rivals across a cut one may be displaced, and the other stays. CONTROL=1 leaves out Bob's small edit."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill(dict.fromkeys("xy", "old\n2\n3\n4\n"))
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)
for repo, path in [(ada, "x"), (bob, "y")][: 1 if CONTROL else 2]:
    repo.land(repo.read(path).append("5\n"), message="unrelated")
time.sleep(1.1)  # An edit outranks what it builds on only from the next second.
for repo, name in ((ada, "ada"), (bob, "bob")):
    if repo.land(*(repo.read(path).replace("old", name) for path in "xy"), message=name).held:
        unset("a change was held during the cut")
c.admin("heal")
firsts = lambda: [text.split()[0] for text in tree(ada).values()]
if not until(
    lambda: ada.latest() and ada.complete and any(kind == "held_change" for kind, _ in listed(ada)), 30
):
    unset("no change was voided")
until(lambda: firsts() == ["old", "old"], 3)
verdict(
    until(lambda: firsts() in (["ada"] * 2, ["bob"] * 2), 10),
    f"x and y start with {firsts()}, conflicts {listed(ada)}",
)
