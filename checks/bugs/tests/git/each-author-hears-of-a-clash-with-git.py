"""Ada changes one line of a file, and Bob another. A commit of Git's changes both, and is held.
Wrong: the conflict names only Bob's edit. Ada's `conflicts --mine` is empty, though keeping Git's side removes her line.
Right: each author whose lines are contested finds a conflict under `--mine`. `CONTROL=1` leaves Bob's edit out."""

# Known issue: When an imported Git commit clashes with two authors' edits in one file, only one of them sees it in `conflicts --mine`. [broken promise]

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(text):
    write(G, {"f": text}), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")
    return cli("git", "import", G)


commit(numbers(20))
lines = {"ada": "<2>"} if CONTROL else {"ada": "<2>", "bob": "<15>"}
for name, line in lines.items():
    who = ogv.connect(key=key(name))
    who.land(who.read("f").replace(line, name), message="Edit")
commit(numbers(20).replace("<2>", "one").replace("<15>", "two"))["clashes"] or unset("nothing clashed")
mine = {name: len(cli("conflicts", "--mine", who=name)["conflicts"]) for name in lines}
verdict(all(mine.values()), "conflicts under --mine:", mine)
