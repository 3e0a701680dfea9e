"""Ada changes one line of a file, and Bob changes another and moves a third. A commit of Git's changes the first two, and is held.
Wrong: the conflict names only Bob's edit. Right: each of them finds it under `--mine`. `CONTROL=1` leaves the move out."""

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(text):
    write(G, {"f": text}), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")
    return cli("git", "import", G)


commit(numbers(20))
adas = numbers(20).replace("<2>", "ada")
bobs = (adas if CONTROL else adas.replace("<8>\n", "") + "<8>\n").replace("<15>", "bob")
for name, text in ("ada", adas), ("bob", bobs):
    who = ogv.connect(key=key(name))
    who.land(who.read("f").write(text), message="Edit")
commit(numbers(20).replace("<2>", "one").replace("<15>", "two"))["clashes"] or unset("nothing clashed")
mine = {name: len(cli("conflicts", "--mine", who=name)["conflicts"]) for name in ("ada", "bob")}
verdict(all(mine.values()), "conflicts under --mine:", mine)
