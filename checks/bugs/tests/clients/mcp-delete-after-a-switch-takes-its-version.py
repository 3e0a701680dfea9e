"""An agent looks at the start of a long file on main. It switches to a branch where Bob has changed the first line, looks
at the start again, and deletes the file with the `version` of that read.
Wrong: it is told to give the version, or to read again and give that one. Doing so gets the same answer.
Right: "A change that gives its `version` is made against exactly what that conversation read" (mcp.md).
CONTROL=1 leaves out the read on main.
"""

import re

from desk import *

ada = up()
create(ada, {"f": numbers(5000)})
ada.start_branch("work")
his, mcp = agent(ada, "bob").on("work"), Mcp()
his.land(his.read("f").splice(0, 1, "obsolete\n"), message="His line")

CONTROL or mcp("read", path="f")
need("You are on" in mcp("switch", name="work"), "it has not switched")
for _ in range(2):
    version = re.search(r"version (\w+)", mcp("read", path="f"))[1]
    answer = mcp("delete", path="f", version=version, message="Remove it")
    if "f" not in tree(his):
        verdict(True, answer)
verdict(False, answer)
