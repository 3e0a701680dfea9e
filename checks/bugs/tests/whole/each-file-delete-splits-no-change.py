"""Input: default (global) placement, no fault. Ada lands a change to `a` and `b` in east. Between its look and its Publish, Bob
deletes `a` in west with each_file, which is not claimed.
Wrong: both are told that they have landed. `a` is gone with Ada's edit, and her edit of `b` stays.
Right: Whole. Her change is in the tree whole or not at all."""

import threading

from clusterlab import *

c = Cluster("--round-trips", "200,200,200")
c.fill({f"{name}{n}": "old\n" for name in "ab" for n in range(5)})
ada, bob = c.client("ada"), c.client("bob", "west-1")
for n in range(5):
    edits, delete = [ada.read(f"{name}{n}").write("ada\n") for name in "ab"], bob.read(f"a{n}").delete()
    deleting = threading.Timer(0.3 + 0.04 * n, lambda: bob.land(delete, message="delete", each_file=True))
    deleting.start()
    ada.land(*edits, message="ada")
    deleting.join()
    now = tree(ada)
    if (now.get(f"a{n}") == "ada\n") != (now[f"b{n}"] == "ada\n"):
        verdict(False, f"a is {now.get(f'a{n}')!r} and b is {now[f'b{n}']!r}, conflicts {listed(ada)}")
verdict(True, "no change was split")
