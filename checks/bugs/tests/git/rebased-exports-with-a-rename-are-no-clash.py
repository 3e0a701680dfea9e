"""Ada renames a file, and then changes its second line. Each is exported. Git changes a line far below, and takes the exports
with "rebase and merge".
Wrong: the import holds her own edit against her.
Right: only the rest comes in, as "each file of a commit is compared with the exports" (git.md).
With CONTROL=1 Git merges them.
"""

from desk import *

ada = up()
put("g/old", numbers(30))
git("g", "init", "-qb", "main")
git("g", "add", "-A")
git("g", "commit", "-qm", "Start")
cli("git", "import", "g")
ada.latest()
ada.land(ada.read("old").move("new"), message="Rename")
cli("git", "export", "g")
ada.land(ada.read("new").replace("<1>", "ada"), message="Edit")
cli("git", "export", "g")

put("g/old", numbers(30).replace("<25>", "gil"))
git("g", "commit", "-qam", "Far below")
git("g", "checkout", "-qb", "request", "ogv")
git("g", *(("merge", "main", "-m", "Merge") if CONTROL else ("rebase", "main")))
clashes = cli("git", "import", "g")["clashes"]
verdict(not clashes and tree(ada) == {"new": (ROOT / "g/new").read_text()}, "clashes:", clashes)
