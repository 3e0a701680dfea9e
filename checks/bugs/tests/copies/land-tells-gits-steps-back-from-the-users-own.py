"""Bob commits to Git and then lands, while an old Git branch stays behind.
Right: his own deletes and removals of lines land. What `git checkout` or `git restore` takes out is refused.
"""

from desk import *

os.environ |= {"GIT_CONFIG_GLOBAL": "/dev/null", "GIT_CONFIG_NOSYSTEM": "1"}
copy = ROOT / "copy"


def commit():
    git(copy, "add", "-A"), git(copy, "commit", "-qm", "Step")


def lands():
    return run("land", "-m", "Step", cwd=copy)[0] == 0


ada = up()
create(ada, {"f": "1\n2\n3\n"})
cli("clone", os.environ["OGV_URL"], copy)
git(copy, "init", "-qb", "main"), commit(), git(copy, "branch", "old")
create(ada, {"new": "ada\n"})
cli("sync", cwd=copy), commit()
(copy / "new").unlink()
own = []
for text in "1\n2\n3\ndebug\n", "one\n2\n3\n", "one\ntwo\n3\n":
    put(copy / "f", text), commit()
    own.append(lands())
ada.land(ogv.connect().read("f").append("ada\n"), message="Fix")
cli("sync", cwd=copy)
gits = []
for command in ["checkout"], ["restore", "--source", "old"]:
    git(copy, *command, "f")
    gits.append(lands())
verdict(all(own) and not any(gits), own, gits, tree(ada))
