# Known issue: A running `ogv mcp` stops at a key's old expiry, though the key was renewed. Start it again. [broken promise]
# Input: `ogv mcp` runs for a person whose key expires. Before it does, an admin renews her key.
# Happens: at the old expiry every call of that server fails, reads too. CONTROL=1 starts it again.
# Right: it goes on under the new grant.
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
c.fill({"a": "old\n"})
key, ends = c.key("ada", "--expires", "5s"), time.time() + 5.2
mcp = Mcp(copy := c.clone("ada"))
mcp.write("b")["isError"] and unset("MCP does not work at first")
cli("key", "grant", json.loads(get(key))["public"], "--name", "ada", "--expires", "8h", "--url", c.url())
time.sleep(max(0, ends - time.time()))
answer = (Mcp(copy) if CONTROL else mcp).write("c")
verdict(not answer["isError"], answer["content"][0]["text"])
