"""Eve has work on `task` when Bob clones the mirror. That branch is closed, main changes those lines, and Bob pushes to `task`.
Wrong: his side of the conflict has her rejected lines, or is not known. Right: it has just his. CONTROL=1 has him push to
another name."""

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
