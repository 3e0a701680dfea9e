# Known issue: `ogv mcp` keeps its first paths after a person's key is widened. Give it an agent's key of its own. [broken promise]
# Input: a person whose key may write docs has used `ogv mcp`. An admin widens her key to src, and she starts MCP again.
# Happens: MCP is refused in src for good: "ask for a wider one". CONTROL=1 does not use MCP before the widening.
# Right: it writes there, as her own key does.
from oplab import *


class Mcp:
    def __init__(self, copy):
        self.process = spawn(OGV, "mcp", cwd=copy, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        client = {"name": "x", "version": "1"}
        self.ask("initialize", {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": client})
        print(json.dumps({"jsonrpc": "2.0", "method": "notifications/initialized"}), file=self.process.stdin)

    def ask(self, method, params):
        call = {"jsonrpc": "2.0", "id": time.time_ns() % 10**9, "method": method, "params": params}
        print(json.dumps(call), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline())["result"]

    def write(self, path):
        return self.ask(
            "tools/call", {"name": "write", "arguments": {"path": path, "content": "x\n", "message": "m"}}
        )


c = Cluster(*ONE)
c.fill({"docs/a": "old\n"})
key, copy = c.key("ada", "--write", "docs"), c.clone("ada")
CONTROL or not Mcp(copy).write("docs/b")["isError"] or unset("MCP does not work at first")
cli(
    "key",
    "grant",
    json.loads(get(key))["public"],
    "--name",
    "ada",
    "--write",
    "docs",
    "src",
    "--url",
    c.url(),
)
answer = Mcp(copy).write("src/b")
verdict(not answer["isError"], answer["content"][0]["text"])
