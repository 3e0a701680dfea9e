"""After an import, `--at` with an operation still gives that moment, also if several nodes have saved the work.

Ada in the east and Bob in the west take turns, twenty times. She writes the next number in `a`. He reads it there, and copies it to `b`.
So nothing is concurrent. A backup of that is imported into a restored copy, to which nobody has written.

Wrong: in the copy, `b` has numbers before `a` does, or lags by many. No such tree ever existed. The log has that order too.
Right: each operation names the tree that it names in the original.
CONTROL=1 restores the second backup instead.
"""

from clusterlab import *


def trees(cluster):
    repo = cluster.client("ada")
    return [" ".join(repo.at(op).read(path).text.strip() for path in "ab") for op in ops]


c, ops = Cluster(), []
c.fill({"a": "0\n", "b": "0\n"})
ada, bob = c.client("ada"), c.client("bob", "west-1")
cli("bundle", "export", "1.bundle", "--url", c.url())
for n in range(1, 21):
    ada.latest()
    ops.append(ada.land(ada.read("a").write(f"{n}\n"), message="next").op)
    bob.latest()
    ops.append(bob.land(bob.read("b").write(bob.read("a").text), message="copy").op)
before = trees(c)
cli("bundle", "export", "2.bundle", "--url", c.url())
copy = Cluster(*ONE, "--restore", ROOT / ("2.bundle" if CONTROL else "1.bundle"), name="copy")
CONTROL or cli("bundle", "import", "2.bundle", "--url", copy.url())
wrong = [f"{old} is now {new}" for old, new in zip(before, trees(copy), strict=True) if old != new]
verdict(not wrong, f"{len(wrong)} of {len(ops)} trees differ:", wrong[:8])
