"""Bob's plain pushes revert a file, revert one line, take back a line that clashes with main, and merge main with a conflict.
Right: reverted lines have their old author, the conflicts are gone, and his new file has its first id throughout."""

from pushing import *

OLD = numbers(9)
ada = start({"f": OLD, "g": OLD})
bob, on = Clone("bob"), ada.on("fix")
authors = lambda path: [it["author"] for it in cli("blame", path, "--branch", "fix")["lines"]]
writer = lambda: cli("blame", "new", "--branch", "fix")["lines"][0]["op"]


def push(files):
    bob.commit(files)
    return "conflict" in bob.push("HEAD:fix")


push({"f": OLD.replace("<1>", "one").replace("<7>", "seven"), "g": OLD.replace("<4>", "four"), "new": "new\n"})
first = writer()
push({"f": OLD.replace("<7>", "seven"), "g": OLD})
expect(authors("f") == ["ada"] * 7 + ["bob", "ada"] and authors("g") == ["ada"] * 9, authors("f"), authors("g"))

push({"g": OLD.replace("<4>", "<4>\nmore") + "last\n"})
ada.latest(), ada.land(ada.read("g").replace("<4>", "ada"), message="Clash")
need(cli("conflicts", "--branch", "fix")["conflicts"], "nothing clashes")
expect(not push({"g": OLD + "last\n"}) and tree(on)["g"] == OLD.replace("<4>", "ada") + "last\n", tree(on))

ada.land(ada.read("f").replace("<7>", "ada"), message="Clash"), export()
need(bob.run("pull", "--no-rebase")[0], "the merge has no conflict")
expect(not push({"f": OLD.replace("<7>", "both")}) and writer() == first, tree(on))
cli("submit", "fix")
verdict(tree(ada) == {it: (bob.dir / it).read_text() for it in ("f", "g", "new")}, tree(ada))
