# Input: `ogv mcp` runs for a person whose key expires. Before it does, an admin renews her key.
# Without the fix: at the old expiry every call of that server fails, reads too. CONTROL=1 starts it again.
# Right: it goes on under the new grant.
from clusterlab import *
from desk import Mcp

c = Cluster(*ONE)
c.import_files({"a": "old\n"})
key, ends = c.key("ada", "--expires", "15s"), time.time() + 15.2
mcp = Mcp(cwd=(copy := c.clone("ada")))
mcp.write("b")["isError"] and unset("MCP does not work at first")
cli("key", "grant", json.loads(get(key))["public"], "--name", "ada", "--expires", "8h", "--url", c.url())
time.sleep(max(0, ends - time.time()))
answer = (Mcp(cwd=copy) if CONTROL else mcp).write("c")
verdict(not answer["isError"], answer["content"][0]["text"])
