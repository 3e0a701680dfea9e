"""Bob's copy has a Git repository. He syncs, runs `git add -A`, syncs Ada's line, and throws a slip away with `git checkout`.
Wrong: his next land, of other work, takes Ada's line out of the tree.
Right: "a file that goes back to before a sync or a land is refused until you name it" (working-copies.md).
With CONTROL=1 he does not add.
"""

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}
ada, copy = up(), ROOT / "copy"
create(ada, {"f": "1\n", "g": "1\n"})
new_key("bob")
cli("clone", os.environ["OGV_URL"], copy, who="bob")
git(copy, "init", "-qb", "main"), git(copy, "add", "-A"), git(copy, "commit", "-qm", "Start")
ada.land(ada.read("f").append("2\n"), message="First")
cli("sync", cwd=copy), CONTROL or git(copy, "add", "-A")
ada.land(ada.read("f").append("ada\n"), message="Fix")
cli("sync", cwd=copy)
put(copy / "f", "a slip\n"), git(copy, "checkout", "f")
put(copy / "g", "done\n")
said = run("land", "-m", "Finish g", cwd=copy)
verdict("ada" in tree(ada)["f"], tree(ada), said)
