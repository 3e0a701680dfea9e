"""An agent takes back its own recent work with `undo` and `since`. The host cancels that call too late, and the model repeats
it, when the work is older than that age and the undo is not.
Wrong: the repeat undoes the undo, and the bad line is back. Right: "The change applies once, and the repeat gives its
outcome" (mcp.md). `CONTROL=1` gives a longer age."""

from desk import *

ada = up()
create(ada, {"f": "good\n"})
agent(ada, "bob")
mcp = Mcp("--key", f"{ROOT}/bob.key")
mcp("read", path="f")
need("Landed" in mcp("write", path="f", content="bad\n", message="Break it"), "it has not landed")
time.sleep(10)
undo = lambda: mcp("undo", author="bob", since="1h" if CONTROL else "20s", message="Take it back")
first = undo()
need(tree(ada)["f"] == "good\n", first)
mcp.tell(method="notifications/cancelled", params={"requestId": mcp.id})
until(lambda: not cli("log", "--grep", "Break it", "--since", "20s")["operations"], 60)
answer = undo()
verdict(tree(ada)["f"] == "good\n", first, answer, tree(ada))
