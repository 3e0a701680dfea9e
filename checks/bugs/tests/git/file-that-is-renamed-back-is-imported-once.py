# Input: a branch edits `a`. In ogv, `a` is renamed to `m`; the branch merges that export. ogv renames it back. Main merges the branch, and is imported.
# Wrong: two files and a name conflict. Right: one file, `a`, with the edit. CONTROL=1: it is not renamed back, so the one file is `m`.
from single import *

serve()
repo = ogv.connect()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
other = numbers(12).replace("<", "b<")


def commit(files):
    write(G, files)
    git(G, "add", "-A")
    git(G, "commit", "-qm", "Commit")


def move(a, b):
    repo.latest()
    repo.land(repo.read(a).move(b), message="Rename")


commit({"a": numbers(12), "b": other})
cli("git", "import", G)
git(G, "switch", "-qc", "topic")
commit({"a": numbers(12) + "topic\n"})
git(G, "switch", "-q", "main")
git(G, "mv", "b", "c")
commit({})
move("a", "m")
cli("git", "export", G)
git(G, "switch", "-q", "topic")
commit({"b": other + "topic\n"})
git(G, "merge", "--no-edit", "ogv")
git(G, "switch", "-q", "main")
CONTROL or move("m", "a")
git(G, "merge", "--no-edit", "topic")
cli("git", "import", G)
repo.latest()
got = {f.path: "topic" in f.text for f in repo.checkout()}
verdict(
    got == {"m" if CONTROL else "a": True, "c": True} and not repo.conflicts(),
    got,
    [(c.path, c.kind) for c in repo.conflicts()],
)
