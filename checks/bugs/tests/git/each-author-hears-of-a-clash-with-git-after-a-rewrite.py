"""Ada changes a line, and Bob another. Cy rewrites Bob's. A commit of Git's changes both lines, and is held.
Wrong: the conflict names only one of Ada and Cy. Right: each finds it under `--mine`. `CONTROL=1` leaves Bob out."""

# Known issue: If an imported commit clashes with two authors' lines, and one of them had rewritten a third author's, `conflicts --mine` shows it to only one. After an import, list all conflicts. [wrong answer]

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(text):
    write(G, {"f": text}), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")
    return cli("git", "import", G)


commit(numbers(20))
later = [("cy", "<15>", "cy")] if CONTROL else [("bob", "<15>", "bob"), ("cy", "bob", "cy")]
for name, old, new in ("ada", "<2>", "ada"), *later:
    who = ogv.connect(key=key(name))
    who.land(who.read("f").replace(old, new), message="Edit")
commit(numbers(20).replace("<2>", "one").replace("<15>", "two"))["clashes"] or unset("nothing clashed")
mine = {name: len(cli("conflicts", "--mine", who=name)["conflicts"]) for name in ("ada", "cy")}
verdict(all(mine.values()), "conflicts under --mine:", mine)
