"""A model asks for two tools in one turn, and its host sends both before it waits: `switch` to a new branch, and then
`write`. That is done 20 times.

Wrong: most of the files land on main. Each call is a task of its own, and the runtime runs the newest task first.
Right: calls that write or switch take effect in the order in which they came, so main gets none.
CONTROL=1: the host waits for the first answer.
"""

from desk import *

up_with({"a": b"a\n"})
mcp, on_main = Mcp(), 0
for n in range(20):
    need("You are on main" in mcp("switch", name="main"), "switch")
    calls = {
        "switch": {"name": f"b{n}", "create": True},
        "write": {"path": f"draft{n}", "content": "not for main yet\n", "message": "Try"},
    }
    ask = lambda name: {
        "id": name,
        "method": "tools/call",
        "params": {"name": name, "arguments": calls[name]},
    }
    lines = [json.dumps({"jsonrpc": "2.0"} | ask(name) | {"id": f"{name}{n}"}) for name in calls]
    for some in [lines[:1], lines[1:]] if CONTROL else [lines]:
        os.write(mcp.process.stdin.fileno(), "".join(it + "\n" for it in some).encode())
        [mcp.process.stdout.readline() for _ in some]
    on_main += execute("cat", f"draft{n}").returncode == 0
verdict(not on_main, f"{on_main} of 20 drafts are on main")
