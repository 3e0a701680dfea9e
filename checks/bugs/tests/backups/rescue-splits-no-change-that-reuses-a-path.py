"""A change that `accept-loss` saves again is in the tree whole, or out of it whole.

Ada moves `config` to `config.old`. Bob then lands one change, which makes a new `config` and edits `main` to use it.
The pack with Ada's move is damaged, and the admin runs `cluster accept-loss --yes`, twice.

Wrong: Bob's change names no lost parent, so it is saved again with its `Publish`. The old file has its path back, so his
new one waits in a `path_taken` conflict while his edit of `main` is in the tree. The command lists nothing under `held`.
Right: both of his files are in the tree, or neither. The manual says that `accept-loss` holds whole what it would split.
CONTROL=1 has the move in a sound pack.
"""

# Known issue: `accept-loss` can silently split a change that reuses a path freed by a lost move, leaving only part of it in the tree. [wrong answer]

from rescue import *


def move():
    ada = who("ada")
    ada.land(ada.read("config").move("config.old"), message="put it aside")


serve("ada", "bob")
who("ada").land(ogv.create("config", "old\n"), ogv.create("main", "uses the old\n"), message="start")
time.sleep(1.1)
CONTROL and move()
log = log_of(lambda: (land_unrelated(), CONTROL or move()))
bob = who("bob")
edits = ogv.create("config", "new\n"), bob.read("main").write("uses the new\n")
bob.land(*edits, message="a new config").held and unset("it was held")
lose(log)


def halves():
    tree = {file.path: file.text for file in who("bob").checkout()}
    return tree.get("config") == "new\n", tree["main"] == "uses the new\n"


verdict(
    until(lambda: len(set(halves())) == 1, 8),
    f"his config and his edit of main are in the tree: {halves()};",
    [(it.kind, it.path) for it in who("bob").conflicts()],
)
