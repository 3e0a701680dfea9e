"""Ada's edit of `f` is exported, and then undone. A copy from an older backup renames `f`, and catches up with `bundle import`.
Wrong: its export is refused for "work that this cluster lacks", though it has every operation. The advised import
takes the export for Git's own commit, and opens a conflict for the undone line.
Right: the export succeeds, and an import passes it over. With CONTROL=1 the rename follows the bundle.
"""

from desk import *

ada = up()
create(ada, {"f": numbers(20)})
cli("git", "export", "m.git"), cli("bundle", "export", "early")
edit = ada.land(ada.read("f").replace("<3>\n", "<3>\nada\n"), message="Edit")
cli("git", "export", "m.git"), cli("undo", edit.op)
cli("bundle", "export", "late"), cli("cluster", "down", "c")

os.environ["OGV_URL"] = cluster_up("copy", *ONE, "--restore", ROOT / "early")[0]["url"]
cli("cluster", "upgrade", "copy")
CONTROL and cli("bundle", "import", "late")
ada = ogv.connect()
ada.land(ada.read("f").move("moved"), message="Rename")
CONTROL or cli("bundle", "import", "late")
status, answer = run("git", "export", "m.git")
clashes = cli("git", "import", "m.git", "--rev", "ogv")["clashes"]
verdict(not status and not clashes and tree(ada) == {"moved": numbers(20)}, answer, "clashes:", clashes, tree(ada))
