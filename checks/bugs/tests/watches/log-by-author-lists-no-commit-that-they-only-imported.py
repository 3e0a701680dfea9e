"""Ada edits a file, and imports a new commit of Gil's. She looks at `log --author ada --since 10m`, and runs the same undo.
Wrong: the log lists Gil's commit, whose `author` is Gil, and the undo does not take it back.
Right: the undo takes back just what that log lists. `CONTROL=1` has the admin import it."""

# Known issue: `log --author` lists Git commits that the person only imported, which `undo --author` does not take back. [wrong answer]

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
ada = ogv.connect(key=key("ada", "--vouch"))
write(G, {"gils": "g\n"}), git(G, "add", "-A"), git(G, "commit", "-qm", "Gil's")
cli("git", "import", G, who=None if CONTROL else "ada")
ada.land(ogv.create("adas", "a\n"), message="Ada's")
choice = "--author", "ada", "--since", "10m"
listed = {path: it["author"] for it in cli("log", *choice)["operations"] for path in it["paths"]}
cli("undo", *choice)
undone = {"adas", "gils"} - {it["path"] for it in cli("ls")["files"]}
verdict(set(listed) == undone, "listed:", listed, "undone:", undone)
