"""New files are held, as their directory has moved or their path was taken. Then their shards go to other nodes.

Wrong: lists of conflicts leave some of them out, so they are neither in the tree nor in a conflict that is shown.
"""

from lab import *

url = cluster_up("c", "--nodes", "3", "--regions", "1")[0]["url"]
ada, bob = ogv.connect(url), ogv.connect(url)
bob.observe(ada.land(ogv.create("src/a", "a\n"), message="start").token)
paths = [f"{folder}/{n}" for folder in ("src", "taken", "freed") for n in range(12)]
late = [bob.sign(ogv.create(path, "bob\n"), message="add") for path in paths]
ada.land(ogv.move_directory("src", "lib"), message="move")
bob.observe(ada.land(*(ogv.create(path, "ada\n") for path in paths[12:]), message="take").token)
all(bob.send(change).held for change in late) or unset("a file has landed")
ada.land(*(ada.read(path).delete() for path in paths[24:]), message="free")

for drained in None, "east-1", "east-2", "east-3":
    drained and cli("cluster", "rebalance", "c", "--drain", drained)
    ada.land(ogv.create(f"after/{drained}", ""), message="later")
    for reader in ada.at(ada.latest()), ada:
        if missing := set(paths) - {conflict.path for conflict in reader.conflicts()}:
            verdict(False, f"with {drained} drained, no conflict names", sorted(missing))
verdict(True)
