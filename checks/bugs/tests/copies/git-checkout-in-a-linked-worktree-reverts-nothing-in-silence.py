"""Bob's copy has a Git repository whose data is elsewhere. He syncs Ada's line, throws a slip away with `git checkout`, and lands.
Wrong: that land takes Ada's line out of the tree. Nor has the sync warned him.
Right: "a file that goes back to before a sync or a land is refused until you name it" (working-copies.md).
And `git clean -x` spares `.ogv`. With CONTROL=1 `.git` is a directory.
"""

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}
ada, copy = up(), ROOT / "copy"
create(ada, {"f": "1\n", "g": "1\n"})
new_key("bob")
cli("clone", os.environ["OGV_URL"], copy, who="bob")
git(copy, "init", "-q", *([] if CONTROL else ["--separate-git-dir", ROOT / "data.git"]))
cli("git", "export", ".", cwd=copy), git(copy, "reset", "-q", "ogv")
ada.land(ada.read("f").append("ada\n"), message="Fix")
cli("sync", cwd=copy)
put(copy / "f", "a slip\n"), git(copy, "checkout", "f"), git(copy, "clean", "-fdx")
put(copy / "g", "done\n")
said = run("land", "-m", "Finish g", cwd=copy)
verdict("ada" in tree(ada)["f"] and (copy / ".ogv").exists(), tree(ada), said)
