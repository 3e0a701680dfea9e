"""A working copy has a Git repository of its own, whose `.gitignore` has `*` and `!*/`. Ada runs `git stash --all`.
Wrong: the stash has the files of `.ogv`. Right: it has none. `CONTROL=1` leaves out `!*/`."""

# Known issue: If a working copy's `.gitignore` has `*` and `!*/`, `git stash --all` and `git add -f .` take the files of `.ogv`. Name the paths that you mean. [broken promise]

from single import *

serve()
fill({"f": "f\n"})
w = clone("w")
put(w / ".gitignore", "*\n!f\n!.gitignore\n" + ("" if CONTROL else "!*/\n"))
git(w, "init"), cli("status", cwd=w), git(w, "add", "f", ".gitignore"), git(w, "commit", "-m", "Start")
put(w / "f", "edited\n"), put(w / "new", "new\n")
git(w, "stash", "--all")
stashed = git(w, "ls-tree", "-r", "--name-only", "stash^3")
verdict(".ogv/" not in stashed, "stashed:", stashed.split())
