"""`src` is protected, and `src/CHANGES` is a list. The queue merges ten branches as one change, and each adds an entry there.
Nothing else lands. Bob undoes that merge on a branch, and picks it onto a release line from just before it.
Wrong: the undo is refused, "as later work builds on it", and the pick gives the entries in another order than main has.
Right: the undo takes back all branches of that merge (branches.md), and the release line gets main's list.
With CONTROL=1 each branch adds to a list of its own."""

from desk import *

ada = up()
lists = [f"src/CHANGES{n if CONTROL else ''}" for n in range(10)]
create(ada, {".ogvrules": "src/**=all\n"} | dict.fromkeys(lists, "old\n"))
bob, before = ogv.connect(key=new_key("bob")), tree(ada)
cli("protect", "src", "--test", "unit")
cli("tag", "v1")
for n, path in enumerate(lists):
    bob.start_branch(f"b{n}")
    work = bob.on(f"b{n}")
    work.land(work.read(path).append(f"{n}\n"), message="Add")
    ada.approve(f"b{n}")
merges = {it["op"] for it in cli("queue", "--once", "--as", "unit", "--", "true")["merged"]}
need(len(merges) == 1, merges)
merge = merges.pop()

bob.start_branch("back"), bob.start_branch("release", from_tag="v1")
undo, _ = run("undo", merge, "--branch", "back", who="bob"), run("pick", merge, "--branch", "release", who="bob")
picked = tree(bob.on("release"))
right = tree(bob.on("back")) == before and picked == tree(ada)
verdict(right, "the pick gave", picked[lists[0]].split(), "and the undo", undo)
