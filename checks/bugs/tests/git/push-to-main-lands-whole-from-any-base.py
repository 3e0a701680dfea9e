"""Clones of every kind push to main, each from a base that main has left behind.
Right: each push lands once, as its pusher's, and moves no tracking reference. One that clashes changes nothing."""

from pushing import *

ada = start({"f": numbers(40), "g": "g\n"})
ada.land(ogv.create("h", "h\n"), message="More"), export()
kinds = {
    "full": (),
    "shallow": ("--depth=1",),
    "blobless": ("--filter=blob:none",),
    "reftable": ("--ref-format=reftable",),
}
if tuple(map(int, git(ROOT, "version").split()[2].split(".")[:2])) < (2, 45):
    kinds["reftable"] = ()
clones, late = [Clone(name, *options) for name, options in kinds.items()], Clone("late")
clones.append(Clone("other"))
clones[-1]("worktree", "add", "--detach", ROOT / "tree")
clones[-1].dir = ROOT / "tree"
lines = numbers(40).splitlines(True)
for at, clone in enumerate(clones):
    before = clone("rev-parse", "origin/main")
    clone.commit({"f": numbers(40).replace(f"<{4 * at}>", clone.who)}, message="First\n\nWith a body.")
    clone.commit({f"new/{clone.who}": "new\n"}, message="Second")
    clone.push("--dry-run", "HEAD:main")
    expect(f"new/{clone.who}" not in tree(ada))
    clone.push("HEAD:main"), clone.push("HEAD:main")
    lines[4 * at] = f"{clone.who}\n"
    expect(tree(ada)["f"] == "".join(lines) and f"new/{clone.who}" in tree(ada), tree(ada))
    expect(clone("rev-parse", "origin/main") == before)
    expect(cli("blame", "f")["lines"][4 * at]["author"] == clone.who, cli("blame", "f"))
    expect(ada.log(limit=1)[0].message == "First\n\nWith a body.\n\nSecond", ada.log(limit=1))

before = tree(ada)
late.commit({"f": numbers(40).replace("<0>", "late"), "g": "late\n"})
late.is_refused("HEAD:main", "(fetch first)", '"f"', "git pull --rebase")
expect(tree(ada) == before and open_branches() == [])

# A commit on top of one that has landed waits for the mirror. A merge will do as well as a rebase.
for clone, how in (clones[0], "--rebase"), (clones[2], "--no-rebase"):
    clone.commit({f"newer/{clone.who}": "newer\n"}, message="Third")
    clone.is_refused("HEAD:main", "(fetch first)", "git rebase --onto origin/main")
    export(), clone("pull", how), clone.push("HEAD:main")
    expect(tree(ada)[f"newer/{clone.who}"] == "newer\n" and tree(ada)["f"] == "".join(lines))
expect(ada.log(limit=1)[0].message == "Third", ada.log(limit=1))
verdict(open_branches() == [])
