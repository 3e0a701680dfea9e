"""Input: Ada deletes `src/b`, and moves `src` to `lib`. Bob has seen neither, and edits that file, alone or with another. His edit is kept.
Without the fix: the file comes back alone in `src`, and nothing says so. Right: it is in `lib`, and the result names it. An undo takes it out again."""

from clusterlab import *

c = Cluster(*ONE)
WAYS = "alone", "change"
ada, wrong = c.fill({f"{way}/{path}": "old\n" for way in WAYS for path in ("src/a", "src/b", "x")}), {}
for way in WAYS:
    bob = c.client("bob")
    files = bob.read_many([f"{way}/src/b", f"{way}/x"][: 1 + (way == "change")])
    ada.land(files[0].delete(), message="Delete")
    ada.land(ogv.move_directory(f"{way}/src", f"{way}/lib"), message="Move")
    bob.land(*(it.append("bob\n") for it in files), message="Edit").held or unset("not held")
    ada.latest()
    kept = ada.decide(ada.conflicts(way)[0], keep_all=True)
    paths = lambda: [it.path.removeprefix(f"{way}/") for it in ada.ls(way)]
    got = paths(), [it.path for it in kept.left], len(ada.conflicts(way))
    ada.undo(kept.op)
    got += paths(), len(ada.conflicts(way))
    if got != (["lib/a", "lib/b", "x"], [f"{way}/lib/b"], 0, ["lib/a", "x"], 1):
        wrong[way] = got
verdict(not wrong, wrong)
