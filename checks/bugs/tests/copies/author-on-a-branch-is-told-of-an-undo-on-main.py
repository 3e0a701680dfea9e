"""Bob lands a line on main, and starts a branch for his next task. Ada undoes his line. He runs `status` and `sync`, switches to main, and runs both again.
Wrong: the sync takes the line out of his file, and none of the five commands ever says that his work was undone.
Right: "`sync` and `status` also tell you what you have lost since the last sync", at the latest once he is back on main. `CONTROL=1` keeps him on main."""

# Known issue: If your work on main is undone while you are on a branch, `status` and `sync` never tell you, even back on main. [broken promise]

from desk import *

ada, work = up(), ROOT / "work"
create(ada, {"limits": numbers(5)})
new_key("bob")
cli("clone", os.environ["OGV_URL"], work, who="bob")
put(work / "limits", numbers(5) + "BOB\n")
op = cli("land", "-m", "Bob", cwd=work)["op"]
cli("sync", cwd=work) if CONTROL else cli("switch", "next", "--new", cwd=work)
cli("undo", op)

commands = [("status",), ("sync",), ("switch", "main"), ("status",), ("sync",)]
told = [[it["how"] for it in cli(*command, cwd=work)["removed"]] for command in commands]
need("BOB" not in (work / "limits").read_text(), "his line was not undone")
verdict(any(told), list(zip(commands, told)))
