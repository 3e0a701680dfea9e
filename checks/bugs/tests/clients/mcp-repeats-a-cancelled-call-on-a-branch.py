"""An MCP agent works on a branch. Its host cancels an `edit` just as that lands, so the model gets no answer, and repeats the call.
Later a colleague takes the line out, and the model reads the file and makes the same edit anew.

Wrong: the repeat fails with "invalid: watching is only for main, ...; do that on main", though the edit has landed. The model is told that
its change was refused, and to make it on main. The same words fail so for as long as the server runs, also when they are a new call.
Right: "The change applies once, and the repeat gives its outcome", and after a change and a read "it is a new call" (mcp.md).
CONTROL=1: the agent works on main.
"""

# Known issue: On a branch, repeating a cancelled MCP edit that already landed fails, wrongly telling the agent to do it on main. [wrong answer]

from desk import *

repo = up()
create(repo, {"f": "top\nend\n"})
repo.start_branch("b")
place, mcp = (repo, Mcp()) if CONTROL else (repo.on("b"), Mcp("--branch", "b"))

edit = {"path": "f", "old": "end\n", "new": "added\nend\n", "message": "Add a line"}
mcp("read", path="f")
need(mcp("edit", **edit).startswith("Landed"), "the edit did not land")
# The cancellation crosses that answer, which the host drops.
mcp.tell(method="notifications/cancelled", params={"requestId": mcp.id})
time.sleep(0.3)
repeat = mcp("edit", **edit)
once = tree(place)["f"]

place.land(place.read("f").write("top\nend\n"), message="Take it out")
mcp("read", path="f")
anew = mcp("edit", **edit)
verdict(
    repeat.startswith(("Landed", "Saved")) and once.count("added") == 1 == tree(place)["f"].count("added"),
    f"the repeat: {repeat!r}; the file then: {once!r}; the new call: {anew!r}; the file now: {tree(place)['f']!r}",
)
