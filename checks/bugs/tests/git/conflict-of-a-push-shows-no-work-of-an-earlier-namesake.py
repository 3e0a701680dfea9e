# Known issue: If you push to a branch whose name was used before, its conflict can show the earlier branch's lines as yours. Use a new name for each task. [wrong answer]
"""Wrong answer: a pushed branch's conflict shows the work of an earlier branch of that name as the pusher's, or shows no sides at all.

It takes a name that is used again, and a base in Git from the time when the earlier branch was open. Two agents that are given one
task, with a branch named after it, do just that. Then:
1. The pusher's side has lines of the closed branch, and main's side removes lines that main never had. A merge tool gets those too,
   so taking "theirs" lands the rejected lines.
2. If the two had changed the same line, the listing says "no rival in the tree" and "made on a version that is not known".
   `--keep`, `--all` and `--tool` are refused, and `sync --merge` brings nothing.

Promise (docs/branches.md): `close` "gives its work up". docs/git.md: "A clash with main is saved there as a conflict".
docs/conflicts.md, "Deciding": a side is "the lines before, the lines that it wants".

Steps: Eve has work on `task`. Bob clones the mirror. `task` is closed, and main changes those lines. Bob pushes to `task`.
CONTROL=1 has him push to another name. A refused push is right too.

Cause: `as_left` (repo/src/branch/stuck.rs) lays the pushed work on the branch of that name at the base's cut, which is the earlier one."""

from pushing import *

ada = start({"f": numbers(9), "g": numbers(9), "other": "x\n"})
eve = agent(ada, "eve")
eve.start_branch("task", message="Eve's try")
work = eve.on("task")
work.land(work.read("f").replace("<5>", "REJECTED"), work.read("g").replace("<3>", "REJECTED"), message="Eve's try")
ada.land(ada.read("other").append("y\n"), message="Something else")
export()
bob = Clone("bob")
cli("close", "task")
ada.land(*(ada.read(it).replace("<3>\n<4>\n<5>\n", "main\n") for it in "fg"), message="Main")

name = "task-2" if CONTROL else "task"
bob.commit({it: numbers(9).replace("<3>", "bob") for it in "fg"})
status, said = bob.run("push", "origin", f"HEAD:{name}")
status and verdict(True, "refused:", said)

sides = {}
for conflict in cli("conflicts", "--branch", name)["conflicts"]:
    [his] = [it for it in conflict["contenders"] if it["author"] == "bob"]
    sides[conflict["path"]] = "".join(it["text"] for it in his["sides"])
need(len(sides) == 2, "both files should have a conflict")
verdict(all("bob" in it and "REJECTED" not in it for it in sides.values()), "Bob's sides:", sides)
