"""Input: regional placement, and a cut. Ada (east) lands a change to `x` and `a`. Bob (west) lands one to `x` and `b`, does 30 MB of other
work, and then lands a second change on top of his first. By the rule, Bob's changes win `x` at the heal, and Ada's loses.
Without the fix: while east takes in the backlog it has Bob's first change and not yet his second. There Bob loses, so east voids his change.
West voids Ada's. All three landed changes leave the tree, and are held against nobody.
Right: one side's work stays. CONTROL=1 leaves out the other work, so that Bob's changes arrive together."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional", "--round-trips", "150")
c.fill({path: "old\n" for path in "xab"})
cli("cluster", "upgrade", c.dir)
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)


def change(repo, text, *paths):
    if repo.land(*(repo.read(path).write(f"{text}\n") for path in paths), message=text).held:
        unset(f"{text} was held")


change(ada, "ada", "x", "a")
change(bob, "bob", "x", "b")
for n in range(0 if os.environ.get("CONTROL") else 300):
    bob.land(ogv.create(f"work{n}", os.urandom(50_000).hex()), message="other work")
time.sleep(1.1)  # An edit outranks what it builds on only from the next second.
change(bob, "bob again", "x", "b")
c.admin("heal")
until(lambda: ada.latest() and ada.complete and any(kind == "held_change" for kind, _ in listed(ada)), 30)
now = lambda: [ada.read(path).text.strip() for path in "xab"] if ada.latest() else None
is_empty = until(lambda: now() == ["old"] * 3, 5)
verdict(not is_empty, f"x, a and b are {now()}, conflicts {listed(ada)}")
