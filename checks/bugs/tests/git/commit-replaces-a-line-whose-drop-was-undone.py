# Known issue: If a decision on Git's held commit is undone, and Git then replaces that commit's line, `--all` keeps both lines. Delete the older one. [wrong answer]
# Input: a commit from Git is held and dropped, and the drop is undone. Git then replaces that line of its own, and all is kept.
# Wrong: the file has the new line and the one that it replaced. CONTROL=1: no drop and no undo.
from single import *

serve()
repo = ogv.connect()
G = ROOT / "g"
git(ROOT, "init", "-q", G)
text = lambda words: "".join(w + "\n" for w in words.split())
clock = iter(range(1700000000, 1800000000, 5))


def commit(words):
    os.environ["GIT_AUTHOR_DATE"] = os.environ["GIT_COMMITTER_DATE"] = f"{next(clock)} +0000"
    put(G / "f", text(words))
    git(G, "add", ".")
    git(G, "commit", "-qm", words)
    cli("git", "import", G)
    repo.latest()


def decide(**how):
    made = []
    while held := repo.conflicts():
        made.append(repo.decide(min(held, key=lambda c: min(k.stamp for k in c.contenders)), **how).op)
    return made


commit("a b c d e f g")
repo.land(repo.read("f").write(text("a b H d e f g")), message="Here")
commit("a b first d e f g")
CONTROL or repo.undo(*decide(drop=True))
commit("a b second d e f g")
decide(keep_all=True)
got = repo.read("f").text.split()
verdict("second" in got and "first" not in got, got)
