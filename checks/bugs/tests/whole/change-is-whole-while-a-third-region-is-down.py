# Input: `regional` placement. East and west each land a change to two files during a cut, and both have `x`. North is down when the cut heals.
# Without the fix: half of Bob's change stays in the tree for as long as north is down. Right: it is held whole, as in 0.2.0. CONTROL=1 leaves north up.
from clusterlab import *

confine()
c = Cluster("--placement", "regional")
c.fill({path: "old\n" for path in "xab"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
ada.latest(), bob.latest()
c.admin("cut", "west")
until_apart(ada, bob)


def change(repo, text, *paths):
    if repo.land(*(repo.read(path).write(f"{text}\n") for path in paths), message=text).held:
        unset(f"{text} was held")


change(ada, "ada", "x", "a")
change(bob, "bob", "x", "b")
CONTROL or c.kill("north-1")
c.admin("heal")
now = lambda: [ada.read(path).text.strip() for path in "xab"] if ada.latest() else None
ok = until(lambda: any(k == "held_change" for k, _ in listed(ada)), 25)
verdict(ok, now(), listed(ada))
