"""Bob's copy has a Git repository. He syncs Ada's line. On a Git branch he commits and lands twice, and then switches back.
Wrong: his next land, of other work, takes Ada's line out of the tree.
Right: "a file that goes back to before a sync or a land is refused until you name it" (working-copies.md).
With CONTROL=1 he commits and lands only once.
"""

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}
ada, copy = up(), ROOT / "copy"
create(ada, {"f": "1\n", "g": "1\n", "h": "1\n"})
new_key("bob")
cli("clone", os.environ["OGV_URL"], copy, who="bob")
git(copy, "init", "-qb", "main"), git(copy, "add", "-A"), git(copy, "commit", "-qm", "Start")
ada.land(ada.read("f").append("ada\n"), message="Fix")
cli("sync", cwd=copy), git(copy, "switch", "-qc", "topic")
for step in range(1 if CONTROL else 2):
    put(copy / "g", f"step {step}\n"), git(copy, "commit", "-qam", "Step")
    cli("land", "-m", "Step", cwd=copy)
git(copy, "switch", "-q", "main")
put(copy / "g", "done\n")
said = run("land", "-m", "Finish g", cwd=copy)
verdict("ada" in tree(ada)["f"], tree(ada), said)
