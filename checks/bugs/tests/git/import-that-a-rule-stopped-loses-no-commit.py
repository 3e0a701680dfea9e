"""Git merges a branch. Its first commit adds a line to `app`, and its second touches a protected path, so the import is refused
there. Someone exports. The admin lifts the rule, and imports again. No fault is needed.
Wrong: the import exits with 0, and the line is neither in the tree nor in a conflict. Right: the tree is Git's.
`CONTROL=1` leaves the export out."""

# Known issue: UNWRITTEN import-that-a-rule-stopped-loses-no-commit [lost work]

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(files):
    write(G, files), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")


commit({"app": numbers(8), "deploy/conf": "old\n", "readme": "old\n"})
cli("git", "import", G), cli("protect", "deploy")
git(G, "switch", "-qc", "topic")
commit({"app": numbers(8) + "check_password()\n"})
commit({"deploy/conf": "new\n"})
git(G, "switch", "-q", "main")
commit({"readme": "new\n"})
git(G, "merge", "-q", "--no-edit", "topic")

run("git", "import", G).returncode or unset("the rule did not stop the import")
CONTROL or cli("git", "export", G, check=False)
cli("protect", "deploy", "--off")
said = cli("git", "import", G)
repo.latest()
unlike = {it.path: it.text for it in repo.checkout() if it.text != (G / it.path).read_text()}
verdict(not unlike, f"unlike Git's: {unlike}; {len(repo.conflicts())} conflicts; squashed {said['squashed']}")
