"""A branch changes two lines. On main, Al then changes one of them, and Bob the other. They are apart, or neighbours.
Wrong: the branch's conflict gives both lines to Bob. Right: each is under its own author, and either can be kept by name."""

from desk import *

main = up()
al, bob, wrong = agent(main, "al"), agent(main, "bob"), []
for path, second, kept in ("apart", "5", "al"), ("neighbours", "3", "bob"):
    create(main, {path: "1\n2\n3\n4\n5\n6\n"})
    branch = main.on(main.start_branch(path).name)
    branch.land(branch.read(path).write(branch.read(path).text.replace("2", "x").replace(second, "y")), message="Edit")
    for who, old, new in (al, "2", "AL"), (bob, second, "BOB"):
        who.latest()
        who.land(who.read(path).replace(old, new), message="Edit")
    branch.latest()
    conflict = branch.conflict(branch.conflicts()[0].id)
    shown = {it.author: [(side.base, side.text) for side in it.sides] for it in conflict.contenders if it.in_tree}
    if shown != {"al": [("2\n", "AL\n")], "bob": [(f"{second}\n", "BOB\n")]}:
        wrong.append(shown)
        continue
    branch.decide(conflict, keep=kept)
    if branch.conflicts() or branch.read(path).text != bob.read(path).text:
        wrong.append(branch.read(path).text)
verdict(not wrong, *wrong)
