"""A working copy has a Git repository of its own. Ada edits a file, and runs `git stash --all` and `git stash pop`.
Wrong: the stash has the files of `.ogv`, which also stay on the disk, so the pop fails with "could not restore untracked files from stash".
Right: it succeeds, as with 0.4.0. `CONTROL=1` stashes with `--include-untracked`."""

from clusterlab import *

c = Cluster(*ONE).as_default()
c.fill({"f": "f\n"})
copy = c.clone("ada")
git(copy, "init"), cli("status", cwd=copy), git(copy, "add", "-A"), git(copy, "commit", "-m", "Start")
put(f"{copy}/f", "edited\n"), put(f"{copy}/new", "new\n")
git(copy, "stash", "--include-untracked" if CONTROL else "--all")
try:
    git(copy, "stash", "pop")
except subprocess.CalledProcessError as error:
    verdict(False, error.stderr)
changes = cli("status", cwd=copy)["changes"]
verdict(len(changes) == 2, changes)
