"""A branch moves main's `a` to `b`, and adds another `a`. Main then takes `b`, and the held move is dropped.
Wrong: the first file goes back and pushes the second out of the tree, and the result names no conflict.
Right: the new file stays, or the drop is refused, or the result says so. CONTROL=1 adds it as `c`."""

from desk import *

ada = up()
create(ada, {"a": "first\n"})
ada.start_branch("work")
work, path = ada.on("work"), "c" if CONTROL else "a"
work.land(work.read("a").move("b"), message="Move")
create(work, {path: "second\n"}), create(ada, {"b": "main\n"})
conflict, *_ = work.conflicts() or unset("the move is not held")
told = []
with contextlib.suppress(ogv.Error):
    result = work.decide(conflict, drop=True)
    told = result.conflicts + [it for it in result.left + result.removed + result.dropped if it.path == path]
verdict(tree(work).get(path) == "second\n" or told, tree(work), told)
