"""Bob deletes a file in his clone of `d`. Ada has moved it out of `d`. He syncs and lands.
Wrong: the sync names nothing, there is nothing to land, and the file stays in the tree.
Right: a sync keeps local changes, or names the file (working-copies.md), as it does for an edit of that file.
With CONTROL=1 she moves it within `d`.
"""

from desk import *

ada, copy = up(), ROOT / "copy"
create(ada, {"d/old": "old\n", "d/other": "other\n"})
new_key("bob")
cli("clone", os.environ["OGV_URL"], copy, "--only", "d", who="bob")
to = "d/e/old" if CONTROL else "e/old"
ada.land(ada.read("d/old").move(to), message="Move")
(copy / "d/old").unlink()
synced = cli("sync", cwd=copy)
landed = cli("land", "-m", "Delete", cwd=copy)
verdict(to not in tree(ada) or landed["held"] or bool(synced["left"]), tree(ada), synced, landed)
