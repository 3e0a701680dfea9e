"""Git cherry-picks Ada's exported work, reverts that, and later merges the exported branch, which brings the work back.
Wrong: after the import her line and her file are gone from ogv, though Git has both and nobody in ogv removed them.
Right: "An export that Git applies a second time is a commit like any other" (git.md).
With CONTROL=1 the second time is a cherry-pick too.
"""

from imported import *

ada = start_from_git({"f": numbers(5), "other": "1\n"})
ada.land(ada.read("f").append("ada's line\n"), ogv.create("new", "ada's file\n"), message="Work")
cli("git", "export", "g")

put("g/other", "2\n"), git("g", "commit", "-qam", "Other work")
git("g", "cherry-pick", "ogv")
git("g", "revert", "--no-edit", "HEAD")
git("g", *(["cherry-pick"] if CONTROL else ["merge", "--no-edit"]), "ogv")
gits = {path: (ROOT / "g" / path).read_text() for path in ("f", "new", "other")}
said = cli("git", "import", "g")
verdict(tree(ada) == gits or bool(ada.conflicts()), tree(ada), "and Git has", gits, said)
