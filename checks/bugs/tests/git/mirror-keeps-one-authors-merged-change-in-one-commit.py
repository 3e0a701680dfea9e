"""In one change on a branch, Bob deletes `old.py` and its import. The admin submits it, and a mirror exports main.
Wrong: a commit by the admin deletes the file, which is still imported there, and the next, by Bob, takes out the import.
Right: the branch gets "a commit for each change" (git.md). `CONTROL=1` has Bob submit it."""

from single import *

serve()
repo, bob = ogv.connect(), ogv.connect(key=key("bob"))
repo.land(ogv.create("old.py", "x = 1\n"), ogv.create("app.py", "import old\n"), message="Start")
bob.latest(), bob.start_branch("tidy")
branch = bob.on("tidy")
branch.land(branch.read("old.py").delete(), branch.read("app.py").write("x = 1\n"), message="Inline it")
repo.latest(), (bob if CONTROL else repo).submit("tidy")
start([OGV, "git", "export", ROOT / "m.git", "--follow"], stdout=subprocess.PIPE).stdout.readline()
until(lambda: git("m.git", "show", "ogv:app.py") == "x = 1", 60) or unset("the mirror lacks the merge")
commits = git("m.git", "log", "--grep=Inline it", "--format=%x01%an", "--name-status", "ogv").split("\x01")[1:]
verdict(len(commits) == 1, [it.split() for it in commits])
