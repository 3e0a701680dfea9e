"""Git converts the line ends of `f`. Bob syncs Ada's line in it, commits and lands `g` twice, and runs `git checkout f`.
Wrong: his next land, of other work, takes Ada's line out of the tree.
Right: "a file that goes back to before a sync or a land is refused until you name it" (working-copies.md).
With CONTROL=1 Git does not convert it.
"""

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}
ada, copy = up(), ROOT / "copy"
create(ada, {"f": "1\r\n", "g": "1\n", ".gitattributes": "f -text\n" if CONTROL else "f text eol=crlf\n"})
new_key("bob")
cli("clone", os.environ["OGV_URL"], copy, who="bob")
git(copy, "init", "-qb", "main"), git(copy, "add", "-A"), git(copy, "commit", "-qm", "Start")
ada.land(ada.read("f").append("ada\r\n"), message="Fix")
cli("sync", cwd=copy)
for step in range(2):
    put(copy / "g", f"step {step}\n"), git(copy, "commit", "-qm", "Step", "g")
    cli("land", "-m", "Step", cwd=copy)
git(copy, "checkout", "f")
put(copy / "g", "done\n")
said = run("land", "-m", "Finish g", cwd=copy)
verdict("ada" in tree(ada)["f"], tree(ada), said)
