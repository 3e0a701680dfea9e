"""Ada's file is exported. Git commits on top of that, and its commit is imported. Ada's pack is then damaged, and its loss is accepted.
Wrong: the next export deletes her file from Git's branch. Right: it stays there, and the export goes on once it is landed again.
`CONTROL=1` leaves the import out."""

from rescue import *

serve("ada")
git(ROOT, "init", "-qb", "main", "g")
log = log_of(land_unrelated)
cli("git", "export", "g"), git("g", "merge", "ogv")
put(ROOT / "g/other", "gil\n"), git("g", "add", "-A"), git("g", "commit", "-qm", "Other")
CONTROL or cli("git", "import", "g")
lose(log)
answer = run("git", "export", "g")
has_it = lambda: "x" in git("g", "ls-tree", "--name-only", "ogv").split()
has_it() or verdict(False, answer)
if CONTROL:
    cli("git", "import", "g")
else:
    who("ada").land(ogv.create("x", (ROOT / "g/x").read_text()), message="Again")
verdict(not run("git", "export", "g")[0] and has_it(), answer)
