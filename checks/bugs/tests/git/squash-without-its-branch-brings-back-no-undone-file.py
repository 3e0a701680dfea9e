# Input: a new file and a removal are exported, and then undone. Git squashes the export, and deletes its branch.
# Right: both stay undone, or are held. CONTROL=1: the branch stays.
from single import *

serve()
G, repo = ROOT / "g", ogv.connect()
git(ROOT, "init", "-q", "-b", "main", G)
put(G / "old", numbers(9))
git(G, "add", "-A")
git(G, "commit", "-qm", "Base")
cli("git", "import", G)
repo.latest()
risky = repo.land(repo.read("old").splice(4, 5, ""), ogv.create("new", "skip_checks\n"), message="Risky")
cli("git", "export", G)
repo.undo(risky.op)
git(G, "merge", "-q", "--squash", "ogv")
git(G, "commit", "-qm", "Squash")
CONTROL or git(G, "branch", "-D", "ogv")
cli("git", "import", G)
repo.latest()
got = {file.path: file.text for file in repo.checkout()}
verdict(got == {"old": numbers(9)}, got)
