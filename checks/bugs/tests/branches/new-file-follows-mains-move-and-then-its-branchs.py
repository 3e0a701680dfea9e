"""A branch adds `util/new`, and moves `src` to `lib`. Then main moves `util` to `src/util`, and the branch is submitted.
Wrong: the directory ends up as `lib/util`, but the new file is left alone in `src/util`, with no conflict and nothing under `left`.
Right: it is with its directory, or waits in a conflict. `CONTROL=1` lets main's move come before the branch's."""

# Known issue: If main moves a directory into one that a branch has moved, the branch's new file there is silently left behind on merge. [wrong answer]

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"src/main": "main\n", "util/old": "old\n"})
ada, bob = c.client("ada"), c.client("bob")
ada.start_branch("b")
work = ada.on("b")
work.land(ogv.create("util/new", "new\n"), message="Add")
moves = [(work, "src", "lib"), (bob, "util", "src/util")]
for who, old, new in reversed(moves) if CONTROL else moves:
    who.latest()
    who.land(ogv.move_directory(old, new), message="Move")
if listed(work):
    verdict(True, "it waits in a conflict")
merged = ada.submit("b")
paths = sorted(tree(ada))
verdict(paths == ["lib/main", "lib/util/new", "lib/util/old"] or merged.left, paths, "left:", merged.left)
