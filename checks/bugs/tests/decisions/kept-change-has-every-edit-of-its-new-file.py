"""Input: regional placement, and a cut. Bob (west) changes `x` and `y`. Ada (east) changes `x` and adds the file `new`. Cy and then Di (east)
each edit another line of `new`, and both land. After the heal Ada's change has lost `x`, and is held. Someone keeps it.
Wrong: `new` comes back with only one of the two edits. The other is in no file and no conflict, and the result does not name it.
Right: both are in the file or in an open conflict. CONTROL=1: only Cy edits it."""

from clusterlab import *

confine()
c = Cluster("--nodes", "2", "--regions", "2", "--placement", "regional")
c.fill({"x": "old\n", "y": "old\n"})
cli("cluster", "upgrade", c.dir)
ada, bob = c.client("ada"), c.client("bob", "west-1")
editors = {name: c.client(name) for name in (["cy"] if os.environ.get("CONTROL") else ["cy", "di"])}
ada.latest()
x = ada.read("x")  # A later read could have news of Bob's edit, and so give hers the greater depth.
c.admin("cut", "west")
until_apart(ada, bob)
for side, repo in (("east", ada), ("west", bob)):  # Each side's first change may still wait for the other.
    repo.land(*(ogv.create(f"{side}/{n}", "") for n in "12"), message="first")
bob.land(*(bob.read(path).write("bob\n") for path in "xy"), message="bob")
time.sleep(0.5)  # The earlier stamp wins at the heal.
landed = ada.land(x.write("ada\n"), ogv.create("new", "1\n2\n3\n4\n5\n"), message="ada")
for line, (name, repo) in enumerate(editors.items()):
    repo.observe(landed.token)
    if (landed := repo.land(repo.read("new").splice(3 * line, 3 * line + 1, f"{name}\n"), message=name)).held:
        unset(f"{name} was held")
c.admin("heal")
if not until(lambda: "new" not in tree(ada), 30):
    unset(f"it was not voided: {listed(ada)}")
[conflict] = ada.conflicts()
kept = ada.decide(conflict, keep=next(it.op for it in conflict.contenders if not it.in_tree))
text = tree(ada).get("new", "") + "".join(
    side.text or "" for it in ada.conflicts() for each in it.contenders for side in each.sides
)
lost = [name for name in editors if name not in text.split()]
verdict(
    not lost, f"lost {lost}: {tree(ada)}, conflicts {listed(ada)}, dropped {kept.dropped}, left {kept.left}"
)
