"""Steps: `ogv mcp` and a node may each use 1 GiB. Each is sent a call whose text is an array of 7 million zeros, the node
four times at once.
Wrong: either aborts for lack of memory.
Right: each call is refused, and both serve the next."""

from desk import Mcp
from signing import NO_ANSWER
from stress import *

MEMORY, ZEROS = 1 << 30, [0] * 7_000_000
(node,) = up(memory=MEMORY)
ogv.connect().land(ogv.create("README", "Hello\n"), message="Start")
mcp = Mcp()
resource.prlimit(mcp.process.pid, resource.RLIMIT_DATA, (MEMORY, MEMORY))


def post(_):
    draft = {"message": "Add", "create": [{"path": "f", "text": ZEROS}]}
    try:
        return Http(node, ROOT / "home/key.json").call("drafts", draft)["error"]["code"]
    except NO_ANSWER:
        return "no answer"


with ThreadPoolExecutor(4) as pool:
    codes = set(pool.map(post, range(4)))
mcp.id += 1
call = {"name": "write", "arguments": {"path": "f", "content": ZEROS, "message": "Add"}}
line = json.dumps({"jsonrpc": "2.0", "id": mcp.id, "method": "tools/call", "params": call}, separators=",:")
print(line, file=mcp.process.stdin, flush=True)
answer = mcp.process.stdout.readline()
is_refused = "values" in answer and "too_large" in codes and codes <= {"too_large", "overloaded"}
verdict(is_refused and "Hello" in mcp("read", path="README"), "the node gave", codes, "and MCP", answer[:300])
