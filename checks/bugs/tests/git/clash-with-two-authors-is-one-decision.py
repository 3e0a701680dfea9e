"""In two files, Ada and Bob each change a line, and Cy adds one elsewhere. Two commits of Git's change both lines, and a third one.
Right: each file has one conflict, which Ada and Bob both find. Keeping Git's side gives its lines and Cy's, and after a drop the next
commit lands by itself."""

from single import *

serve()
G, paths = ROOT / "g", ("kept", "dropped")
git(ROOT, "init", "-q", "-b", "main", G)


def text(**lines):
    return "".join(lines.get(f"n{n}", f"<{n}>") + "\n" for n in range(20))


def commit(**lines):
    write(G, dict.fromkeys(paths, text(**lines))), git(G, "add", "-A"), git(G, "commit", "-qm", "Commit")
    return cli("git", "import", G)


commit()
for name, old, new in ("cy", "<0>", "cy\n<0>"), ("ada", "<3>", "ada"), ("bob", "<15>", "bob"):
    who = ogv.connect(key=key(name))
    who.land(*(who.read(path).replace(old, new) for path in paths), message="Edit")
commit(n3="one", n15="two"), commit(n3="one", n9="more", n15="three")
mine = [len(cli("conflicts", "--mine", who=name)["conflicts"]) for name in ("ada", "bob", "cy")]
for path, choice in zip(paths, ("--keep=Gil", "--drop"), strict=True):
    cli("decide", cli("conflicts", path)["conflicts"][0]["id"], choice)
commit(n3="one", n9="more", n15="three", n18="last")
both = {"n0": "cy\n<0>", "n18": "last"}
wanted = [text(n3="one", n9="more", n15="three", **both), text(n3="ada", n15="bob", **both)]
got = [cli("cat", path)["text"] for path in paths]
verdict(mine == [2, 2, 0] and got == wanted and not cli("conflicts")["conflicts"], mine, got)
