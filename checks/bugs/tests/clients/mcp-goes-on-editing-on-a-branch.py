"""An MCP agent works alone on a branch. It writes a new file and then edits it. It reads another, and edits one line twice.

Wrong: both second calls are refused: the file "has changes that you have not seen". Those are the agent's own, from the call before.
Right: "After a change lands, the agent can go on editing", and after `switch` every tool works on the branch (mcp.md).
CONTROL=1: it works on main.
"""

# Known issue: On a branch, an MCP agent's second edit to a file is refused because its own previous change counts as unseen. [wrong answer]

from desk import *

repo = up()
create(repo, {"limits": "retries = 3\n"})
mcp = Mcp()
if not CONTROL:
    mcp("switch", name="b", create=True)

mcp("write", path="new.py", content="x = 1\n", message="Add")
mcp("read", path="limits")
mcp("edit", path="limits", old="3", new="4", message="More")
answers = [
    mcp("edit", path="new.py", old="1", new="2", message="Mend"),
    mcp("edit", path="limits", old="4", new="5", message="More still"),
]
verdict(all(it.startswith("Landed") for it in answers), answers)
