"""A host sends `2.0`, which is an integer by JSON Schema, or `"2"`, or a list as text.
Wrong: the call fails without naming the argument. Right: it works, or names it. `CONTROL=1` sends the usual types."""

# Known issue: An MCP call given `2.0` or `"2"` for an integer, or text for a list, fails without naming the argument. [broken promise]

from desk import *

create(up(), {"a": "one\ntwo\n"})
mcp, changes = Mcp(), [{"path": "b", "content": "b"}]
calls = [
    ("read", "start", 2 if CONTROL else 2.0, {"path": "a"}),
    ("read", "end", 2 if CONTROL else "2", {"path": "a"}),
    ("land", "changes", changes if CONTROL else json.dumps(changes), {"message": "m"}),
]
unnamed = []
for tool, name, value, rest in calls:
    answer = mcp.ask("tools/call", name=tool, arguments={name: value} | rest)
    if ("error" in answer or answer["result"].get("isError")) and name not in str(answer):
        unnamed.append(answer)
verdict(not unnamed, unnamed)
