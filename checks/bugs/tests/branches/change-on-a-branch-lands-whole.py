"""On a branch, Bob renames a function and its caller in one change. Ada has just changed the function's line there.
She drops what is held, and submits the branch.
Wrong: main gets the renamed caller, and not the renamed function.
Right: "A change lands whole, or is held whole" (python.md, http.md and mcp.md), so main has both or neither.
With CONTROL=1 they work on main.
"""

from desk import *

ada = up()
create(ada, {"lib.py": "def old(a):\n", "app.py": "old(1)\n"})
name = "main" if CONTROL else ada.start_branch("work").name
hers, his = ada.on(name), agent(ada, "bob").on(name)
edits = [file.replace("old", "new") for file in his.read_many(["lib.py", "app.py"])]
hers.land(hers.read("lib.py").replace("(a)", "(a, b=0)"), message="Take more")
need(his.land(*edits, message="Rename").held, "his change is not held")
hers.latest()
hers.decide(hers.conflicts()[0], drop=True)
CONTROL or ada.submit(name)
files = tree(ada)
verdict(("new" in files["lib.py"]) == ("new" in files["app.py"]), files)
