"""Git has `f` from before Ada's line. Bob clones after that line, and Git puts the old `f` back.
Wrong: his land takes Ada's line out of the tree. Right: it is refused until he names the file. CONTROL=1: nothing is put back."""

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}
ada, copy, old = up(), ROOT / "copy", ROOT / "old"
create(ada, {"f": numbers(9)})
new_key("bob")
cli("clone", os.environ["OGV_URL"], old, who="bob")
git(old, "init", "-q"), git(old, "add", "-A"), git(old, "commit", "-qm", "Old")
ada.land(ada.read("f").append("ada\n"), message="Fix")
cli("clone", os.environ["OGV_URL"], copy, who="bob")
shutil.copytree(old / ".git", copy / ".git")
CONTROL or git(copy, "restore", "--source", "HEAD", "f")
put(copy / "g", "bob\n")
said = run("land", "-m", "Edit", cwd=copy)
verdict("ada" in tree(ada)["f"], tree(ada), said)
