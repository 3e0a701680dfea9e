"""Ada's branch moves `src` to `lib`. Bob, on main, has an unlanded `src/new.py`. He switches to her branch and lands it, and the branch is merged.
Wrong: main has `lib/old.py` and `src/new.py`, and nobody was told. Right: it has `lib/new.py`, as with 0.4.0.
`CONTROL=1` has him on the branch before the move, so that he syncs."""

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"src/old.py": "old\n"})
ada, copy = c.client("ada"), c.clone("bob")
ada.start_branch("tidy")
CONTROL and cli("switch", "tidy", cwd=copy)
put(f"{copy}/src/new.py", "new\n")
ada.on("tidy").land(ogv.move_directory("src", "lib"), message="Rename")
cli(*(["sync"] if CONTROL else ["switch", "tidy"]), cwd=copy)
if not CONTROL:
    cli("switch", "main", cwd=copy)
    os.path.exists(f"{copy}/src/new.py") or verdict(False, "it did not come back with its directory")
    cli("switch", "tidy", cwd=copy)
landed = cli("land", "-m", "Add", cwd=copy)
ada.submit("tidy")
paths = sorted(tree(ada))
verdict(paths == ["lib/new.py", "lib/old.py"], paths, "left:", landed["left"])
