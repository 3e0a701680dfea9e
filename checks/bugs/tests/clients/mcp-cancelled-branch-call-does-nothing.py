"""The only node is down. Over MCP, three agents call `submit`, `close` and `review`, each on a branch of its own. A fourth,
which works on a branch, calls `switch` to main. Their hosts cancel all four, while nothing can have been sent.
Then the node starts again, and the fourth agent, which was never told that it had left its branch, writes a file.

Wrong: all four calls go on, and nobody hears of it. One branch is merged, one is closed, one is approved, and the file
lands on main. Right: "The host cancels a call before its change is sent: nothing is saved", as with `write`.
CONTROL=1: the cancelled calls are all `write`.
"""

# Known issue: MCP `submit`, `close`, `review` and `switch` calls still take effect when cancelled before anything was sent. [broken promise]

import single
from desk import *

node = single.serve()
single.fill({"a": "a\n"})
ada = ogv.connect(key=new_key("ada"))
calls = {
    "submit": {"name": "submit", "message": "Merge"},
    "close": {"name": "close", "message": "Give up"},
    "review": {"name": "review", "approve": True, "message": "Fine"},
    "switch": {"name": "main"},
}
for name in calls:
    ada.start_branch(name), ada.on(name).land(ogv.create(name, "work\n"), message="Add")
calls["review"]["state"] = ada.branch("review").state
hosts = {tool: Mcp("--key", new_key(tool)) for tool in calls}
for tool, host in hosts.items():
    need("You are on the branch" in host("switch", name=tool), "switch")

node.kill(), node.wait()
for tool, host in hosts.items():
    write = "write", {"path": "x", "content": "x\n", "message": "Add"}
    name, arguments = write if CONTROL else (tool, calls[tool])
    host.tell(id="gone", method="tools/call", params={"name": name, "arguments": arguments})
    host.tell(method="notifications/cancelled", params={"requestId": "gone"})
    need(host.ask("ping")["id"] != "gone", "the call was answered")
single.serve(port=node.url.rpartition(":")[2])


def effects():
    ada.latest()
    ended = [f"{name} is {status}" for name in calls if (status := ada.branch(name).status) != "open"]
    return ended + ["review is approved"] * bool(ada.branch("review").reviews)


until(lambda: len(effects()) == 3, 10)
answer = hosts["switch"]("write", path="draft", content="not for main yet\n", message="Try")
wrong = effects() + ["main has the draft"] * (execute("cat", "draft").returncode == 0)
verdict(not wrong, wrong, answer)
