"""One file of words, which Git commits to and people decide on. Each commit is imported at once."""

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
