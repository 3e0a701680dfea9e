"""Two changes rewrite the same line in 40 files, and the held one is kept.

Wrong: that takes over 500 fetches of operations. No door stops those, so they keep a cluster overloaded.
Right: it takes fewer than there are files.
"""

from storelab import *

c, paths = Cluster(regions=("east",)), [f"f{n}" for n in range(40)]
ada, bob = c.client("ada"), c.client("bob")
ada.land(*(ogv.create(path, f"old {path}\n") for path in paths), message="Start")
bob.latest()
stale = bob.read_many(paths)
ada.land(*(it.write(f"ada {it.path}\n") for it in ada.read_many(paths)), message="Ada")
held = bob.land(*(it.write(f"bob {it.path}\n") for it in stale), message="Bob")
held.held or unset("Bob's change is not held")


def fetches():
    rows = c.page("east-1", "metrics")[1].splitlines()
    return sum(
        int(it.split()[-1]) for it in rows if it.startswith("ogv_calls_total") and '"operations"' in it
    )


before = fetches()
bob.decide(next(iter(bob.conflicts())), keep="bob")
bob.read("f0").text == "bob f0\n" or unset("Bob's change was not kept")
calls = fetches() - before
verdict(0 < calls < len(paths), calls, "fetches")
