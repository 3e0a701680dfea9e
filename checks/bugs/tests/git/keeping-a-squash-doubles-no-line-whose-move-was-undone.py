# Input: a line is added and moved, and both are exported with a further line. The last two edits are undone. Git squashes the export,
# and deletes its branch. Git's side is kept.
# Right: the line is there once. CONTROL=1: the branch stays.
from single import *

serve()
G, repo = ROOT / "g", ogv.connect()
git(ROOT, "init", "-q", "-b", "main", G)
put(G / "f", numbers(12))
git(G, "add", "-A")
git(G, "commit", "-qm", "Base")
cli("git", "import", G)
repo.latest()
added, moved = (numbers(12).replace(line, f"new\n{line}") for line in ("<8>", "<7>"))
texts = added, moved, moved.replace("<11>", "more\n<11>")
_, *later = (repo.land(repo.read("f").write(text), message="Edit").op for text in texts)
cli("git", "export", G)
for op in reversed(later):
    repo.undo(op)
git(G, "merge", "-q", "--squash", "ogv")
git(G, "commit", "-qm", "Squash")
CONTROL or git(G, "branch", "-D", "ogv")
cli("git", "import", G)
repo.latest()
for conflict in repo.conflicts():
    repo.decide(conflict, keep=next(it.op for it in conflict.contenders if not it.in_tree))
verdict((got := repo.read("f").text.split()).count("new") == 1, got)
