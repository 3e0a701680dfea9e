"""Ada's file is exported. Git commits on top of that, and its commit is imported. Ada's pack is then damaged, and its loss is accepted.
Wrong: the next export deletes her file from Git's branch. Right: it stays there. `CONTROL=1` leaves the import out."""

# Known issue: After `accept-loss`, an export deletes the lost work from Git's branch if a later commit of Git's had been imported. Git's history still has it. [wrong answer]

from rescue import *

serve("ada")
git(ROOT, "init", "-qb", "main", "g")
log = log_of(land_unrelated)
cli("git", "export", "g"), git("g", "merge", "ogv")
put(ROOT / "g/other", "gil\n"), git("g", "add", "-A"), git("g", "commit", "-qm", "Other")
CONTROL or cli("git", "import", "g")
lose(log)
answer = run("git", "export", "g")
verdict("x" in git("g", "ls-tree", "--name-only", "ogv").split(), answer)
