"""Bob's copy has a Git repository. He syncs Ada's line in `f`, and commits. Then he runs `git restore --source` with the
commit before, changes another line of `f`, and lands.
Wrong: the land takes Ada's line out of the tree. Right: "a file that goes back to before a sync or a land is refused until
you name it" (working-copies.md). CONTROL=1: he does not change the other line."""

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}
ada, copy = up(), ROOT / "copy"
create(ada, {"f": numbers(9)})
new_key("bob")
cli("clone", os.environ["OGV_URL"], copy, who="bob")
git(copy, "init", "-q"), git(copy, "add", "-A"), git(copy, "commit", "-qm", "Old")
ada.land(ada.read("f").append("ada\n"), message="Fix")
cli("sync", cwd=copy)
git(copy, "commit", "-qam", "Synced")
git(copy, "restore", "--source", "HEAD~", "f")
CONTROL or put(copy / "f", (copy / "f").read_text().replace("<1>", "bob"))
said = run("land", "-m", "Edit", cwd=copy)
verdict("ada" in tree(ada)["f"], tree(ada), said)
