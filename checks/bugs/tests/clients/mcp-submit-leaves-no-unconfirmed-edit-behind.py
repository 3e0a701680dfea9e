"""On a branch, an MCP agent renames a function in one file, and its caller in another. The second edit meets a broken connection,
and gets `not_confirmed`. The connection returns. The next call is `submit`. Then the agent goes to main, and writes a file.

Wrong: `submit` passes over the waiting change, and says "Merged". Main has the new name and the old call. The next write on main sends the
change, and answers "Landed", though it has gone to the branch, which is open again. The model is told that all its work is on main.
Right: "The next call that writes sends that instead, and reports its outcome" (mcp.md). So main gets both edits, or neither.
CONTROL=1: the model calls `land` with no changes before it submits.
"""

from desk import Mcp, create, need, tree
from wires import *

repo = up()
create(repo, {"lib.py": "def old(): ...\n", "use.py": "old()\n"})
repo.start_branch("rename")
relay = Relay()
mcp = Mcp("--url", relay.url, "--key", new_key("ann", "--agent"), "--branch", "rename", "--timeout", "3")
rename = {"old": "old", "new": "new", "message": "Rename"}
mcp("read", path="lib.py"), mcp("read", path="use.py")
need(mcp("edit", path="lib.py", **rename).startswith("Landed"), "the first edit did not land")
# The request that saves the edit is longer than the reads before it.
relay.before_request = lambda data: len(data) > 330 and relay.requests.clear()
need(mcp("edit", path="use.py", **rename).startswith("not_confirmed"), "the second edit was confirmed")
relay.before_request = lambda data: None
relay.drop()

if CONTROL:
    mcp("land", changes=[], message="Confirm")
submitted = mcp("submit", name="rename", message="Rename")
mcp("switch", name="main")
written = mcp("write", path="NEWS", content="Renamed\n", message="News")
main = tree(repo)
verdict(
    ("new" in main["lib.py"]) == ("new" in main["use.py"]),
    f"submit: {submitted!r}; the next write: {written!r}; main: {main}; the branch is {repo.branch('rename').status}",
)
