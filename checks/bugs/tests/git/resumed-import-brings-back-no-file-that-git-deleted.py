"""Git deletes `x`. A tagged branch later makes another `x`, which its merge leaves out. An import with `--tags` ends while
the tree visits that tag. A backup of that moment stands in for the kill. Nobody works in ogv.
Wrong: the next import reports a clash, and leaves the first `x` in the tree.
Right: the tree is Git's. With CONTROL=1 the branch's file has another name.
"""

from desk import *


def commit(path, text):
    put(f"g/{path}", text) if text else git("g", "rm", "-q", path)
    git("g", "add", "-A"), git("g", "commit", "-qm", "Commit")


up()
git(".", "init", "-qb", "main", "g")
commit("start", "start\n"), commit("x", "old\n"), commit("x", None)
git("g", "switch", "-qc", "maint"), commit("y" if CONTROL else "x", "side\n"), git("g", "tag", "v1.1")
git("g", "switch", "-q", "main"), commit("later", "later\n")
cli("git", "import", "g")
git("g", "merge", "-s", "ours", "-m", "Merge", "maint"), cli("git", "import", "g", "--tags")
cli("bundle", "export", "visit", "--at", "v1.1"), cli("cluster", "down", "c")

os.environ["OGV_URL"] = cluster_up("copy", *ONE, "--restore", ROOT / "visit")[0]["url"]
clashes, files = cli("git", "import", "g", "--tags")["clashes"], tree(ogv.connect())
verdict(not clashes and sorted(files) == ["later", "start"], "clashes:", clashes, files)
