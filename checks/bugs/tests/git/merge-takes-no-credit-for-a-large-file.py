"""Ada writes a text of 5 MB. Two branches give it different names, and Mo's merge keeps both files.
Wrong: `blame` gives Mo all lines of one, which `git blame` gives Ada. Right: the two agree. `CONTROL=1` makes the text 3 MB."""

# Known issue: When a Git merge keeps a 5 MB text file under two names, `blame` credits one copy to the merger instead of its author. [wrong answer]

from collections import Counter

from single import *

serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
text = "".join(f"{n:099}\n" for n in range(30_000 if CONTROL else 50_000))


def commit(name):
    git(G, "add", "-A"), git(G, "commit", "-qm", name, "--author", f"{name} <a@example.org>")


write(G, {"a": text}), commit("Ada")
git(G, "switch", "-qc", "topic"), git(G, "mv", "a", "b"), commit("Bob")
git(G, "switch", "-q", "main"), git(G, "mv", "a", "c"), commit("Cy")
with contextlib.suppress(subprocess.CalledProcessError):
    git(G, "merge", "topic")
commit("Mo")
cli("git", "import", G), repo.latest()
blamed = lambda path: git(G, "blame", "--line-porcelain", path).split("\n")
gits = {path: Counter(it[7:] for it in blamed(path) if it[:7] == "author ") for path in "bc"}
ours = {path: Counter(it.author for it in repo.blame(path)) for path in "bc"}
verdict(ours == gits, "ogv:", ours, "Git:", gits)
