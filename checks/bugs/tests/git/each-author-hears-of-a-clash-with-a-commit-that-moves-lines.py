"""Ada changes one line of a file, and Bob another. A commit of Git's changes both, moves a third, and is held.
Wrong: the conflict names only Bob's edit. Right: each of them finds it under `--mine`."""

from single import *

serve()
G = ROOT / "g"
git(ROOT, "init", "-q", "-b", "main", G)


def commit(text):
    write(G, {"f": text}), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")
    return cli("git", "import", G)


commit(numbers(20))
lines = {"ada": "<2>", "bob": "<15>"}
for name, line in lines.items():
    who = ogv.connect(key=key(name))
    who.land(who.read("f").replace(line, name), message="Edit")
text = numbers(20).replace("<2>", "one").replace("<15>", "two").replace("<8>\n", "") + "<8>\n"
commit(text)["clashes"] or unset("nothing clashed")
mine = {name: len(cli("conflicts", "--mine", who=name)["conflicts"]) for name in lines}
cli("decide", cli("conflicts")["conflicts"][0]["id"], "--keep=Gil")
verdict(all(mine.values()) and cli("cat", "f")["text"] == text, "conflicts under --mine:", mine)
