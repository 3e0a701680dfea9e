"""The last change to a file was to several files. Bob reads it with `on("work")`, and Ada changes a line on main.
He lands his edit of that line with another `on("work")`, and tries to keep his side.
Wrong: the conflict is of kind `name`, lacks Ada's edit, and the keep is refused as his version "is not known".
Right: it is a conflict of two edits, either of which can be kept (branches.md).
With CONTROL=1 he reads and lands with one client.
"""

from desk import *

ada = up()
bob = agent(ada, "bob")
create(ada, {"f": "1\n2\n3\n"})
ada.start_branch("work")
ada.land(ada.read("f").append("4\n"), ogv.create("g", "g\n"), message="More")
bob.latest()
work = bob.on("work")
edit = work.read("f").replace("4", "bob")
ada.land(ada.read("f").replace("4", "ada"), message="Hers")
bob.latest()
need((work if CONTROL else bob.on("work")).land(edit, message="His").held, "his edit is not held")

conflict = work.conflicts()[0]
shown = conflict.kind, [each.author for each in conflict.contenders]
try:
    work.decide(conflict, keep="bob")
except ogv.Error as error:
    verdict(False, shown, error)
verdict(tree(work)["f"] == "1\n2\n3\nbob\n", shown, tree(work))
