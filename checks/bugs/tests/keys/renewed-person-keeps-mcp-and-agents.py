# Input: a person's key has --expires. She uses `ogv mcp` and grants an agent. Her key expires, and an admin renews it as docs/commands.md says.
# The bug was: every call of `ogv mcp` fails with 'the key of "ada-mcp" has expired', for good. Renewing her agent is refused: "someone else has granted the key".
# Right: `ogv mcp` works again, and she can renew the agent that she granted.
from clusterlab import *

c = Cluster(*ONE)
c.import_files({"a": "text\n"})
key, ends = c.key("ada", "--expires", "1h" if CONTROL else "15s"), time.time() + 15.2
as_ada, copy = ("--key", key, "--url", c.url()), c.clone("ada")


def read_over_mcp():
    hello = {"protocolVersion": "2025-06-18", "capabilities": {}, "clientInfo": {"name": "x", "version": "1"}}
    calls = [
        {"id": 1, "method": "initialize", "params": hello},
        {"method": "notifications/initialized"},
        {"id": 2, "method": "tools/call", "params": {"name": "read", "arguments": {"path": "a"}}},
    ]
    lines = "".join(json.dumps({"jsonrpc": "2.0"} | call) + "\n" for call in calls)
    done = subprocess.run([OGV, "mcp"], input=lines, capture_output=True, text=True, cwd=copy, timeout=60)
    return json.loads(done.stdout.splitlines()[-1])["result"]


if read_over_mcp().get("isError"):
    unset("MCP does not work at first")
agent = cli("key", "new", "agent.key", "--name", "helper", "--agent", "--expires", "1s", *as_ada)["key"]
time.sleep(max(0, ends - time.time()))
if not CONTROL:
    cli("key", "grant", json.loads(get(key))["public"], "--name", "ada", "--expires", "8h", "--url", c.url())
cli("cat", "a", *as_ada)
read, (status, renewal) = read_over_mcp(), run("key", "grant", agent, "--name", "helper", "--agent", *as_ada)
verdict(
    not read.get("isError") and not status,
    f"MCP: {read['content'][0]['text']!r}; renewing her agent: {renewal.get('error', {}).get('message', 'done')}",
)
