"""Someone has made a tag called `main`, which can never be removed. The mirror's branch is `main` too, and is exported with `--tags`.
Wrong: Git gets both, so the push of the manual's recipe fails with "matches more than one", and `main` there means the old tree.
Right: the tag is refused, or is not exported. `CONTROL=1` calls the tag `v1`."""

# Known issue: `--tags` exports a tag with the same name as the mirror's branch, making that name ambiguous in Git and breaking the documented push. [broken promise]

from desk import *

ada = up()
create(ada, {"a.txt": "old\n"})
run("tag", "v1" if CONTROL else "main")
ada.land(ada.read("a.txt").replace("old", "new"), message="Renew")
cli("git", "export", ROOT / "m.git", "--branch", "main", "--tags")
git(ROOT, "init", "-q", "--bare", "remote.git")
push = subprocess.run(["git", "-C", ROOT / "m.git", "push", "--tags", ROOT / "remote.git", "main"], capture_output=True, text=True)
text = git("m.git", "show", "main:a.txt")
verdict(push.returncode == 0 and text == "new", push.stderr, text)
