# Input: people move a line up, and Git moves it down, which is held. Git merges an export and takes people's place for the line.
# Meanwhile people keep Git's side. The merge is imported.
# Right: once all is kept, the line is there once.
from single import *


def text(words):
    return "".join(f"{word}\n" for word in words)


def commit(words):
    put(G / "f", text(words))
    git(G, "add", ".")
    git(G, "commit", "-qm", "Commit")


def keep_gits():
    cli("git", "import", G)
    repo.latest()
    for conflict in repo.conflicts():
        repo.decide(conflict, keep=next(it for it in conflict.contenders if not it.in_tree).op)
    return "".join(repo.read("f").text.split())


serve()
repo, G = ogv.connect(), ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)
commit("abcdxefgh")
keep_gits()
repo.land(repo.read("f").write(text("axbcdefgh")), message="Up")
commit("abcdefgxh")
cli("git", "import", G)
cli("git", "export", G, "--branch", "ogv")
git(G, "merge", "-q", "--no-ff", "--no-commit", "ogv")
commit("axbcdefgh")
repo.latest()
(held,) = repo.conflicts()
repo.decide(held, keep=next(it for it in held.contenders if not it.in_tree).op)
repo.read("f").text == text("abcdefgxh") or unset("Git's move was not kept")
got = keep_gits()
verdict(sorted(got) == sorted("abcdxefgh"), got)
