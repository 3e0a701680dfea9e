# Input: an MCP host cancels an `edit` that adds a line, just as it lands, and repeats the call at once. The server reads both messages together. Up to 1,500 tries.
# Wrong: now and then the repeat's task takes the server's lock before the cancellation's does, so it counts as a new call, and the line is there twice.
# Right: "The change applies once, and the repeat gives its outcome" (mcp.md). CONTROL=1 waits 50 ms between the two messages.
from desk import *

repo = up()
mcp = Mcp()


def send(*messages):
    mcp.process.stdin.write("".join(json.dumps({"jsonrpc": "2.0", **message}) + "\n" for message in messages))
    mcp.process.stdin.flush()


for number in range(300 if CONTROL else 1500):
    path = f"f{number}"
    create(repo, {path: "top\nend\n"})
    mcp("read", path=path)
    edit = {"path": path, "old": "end\n", "new": "added\nend\n", "message": "Add a line"}
    assert mcp("edit", **edit).startswith(
        "Landed"
    )  # The cancellation crosses this answer, which the host drops.
    cancel = {"method": "notifications/cancelled", "params": {"requestId": mcp.id}}
    mcp.id += 1
    repeat = {"id": mcp.id, "method": "tools/call", "params": {"name": "edit", "arguments": edit}}
    time.sleep(0.005)
    if CONTROL:
        send(cancel), time.sleep(0.05), send(repeat)
    else:
        send(cancel, repeat)
    answer = json.loads(mcp.process.stdout.readline())["result"]["content"][0]["text"]
    text = tree(repo, path)[path]
    if text.count("added") != 1:
        verdict(False, f"try {number + 1}:", repr(answer), repr(text))
verdict(True, number + 1, "tries")
