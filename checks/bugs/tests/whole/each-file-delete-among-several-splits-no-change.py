"""Ada lands a change to `a` and `b` in east. Meanwhile Bob, in west, deletes `a` and adds another file, with each_file.
Wrong: both are told that they have landed. `a` is gone with Ada's edit, and her edit of `b` stays.
Right: her change is in the tree whole or not at all."""

import threading

from clusterlab import *

c = Cluster("--round-trips", "200,200,200")
c.fill({f"{name}{n}": "old\n" for name in "ab" for n in range(24)})
ada, bob = c.client("ada"), c.client("bob", "west-1")
for n in range(24):
    edits = [ada.read(f"{name}{n}").write("ada\n") for name in "ab"]
    others = [bob.read(f"a{n}").delete(), ogv.create(f"c{n}", "c\n")]
    deleting = threading.Timer(0.2 + 0.015 * n, lambda: bob.land(*others, message="delete", each_file=True))
    deleting.start()
    ada.land(*edits, message="ada")
    deleting.join()
    now = tree(ada)
    if (now.get(f"a{n}") == "ada\n") != (now[f"b{n}"] == "ada\n"):
        verdict(False, f"a is {now.get(f'a{n}')!r} and b is {now[f'b{n}']!r}, conflicts {listed(ada)}")
verdict(True, "no change was split")
