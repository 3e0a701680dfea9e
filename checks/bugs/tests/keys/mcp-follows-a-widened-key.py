# Input: a person whose key may write docs has used `ogv mcp`. An admin widens her key to src, and she starts MCP again.
# Without the fix: MCP is refused in src for good: "ask for a wider one". CONTROL=1 does not use MCP before the widening.
# Right: it writes there, as her own key does.
from clusterlab import *
from desk import Mcp

c = Cluster(*ONE)
c.import_files({"docs/a": "old\n"})
key, copy = c.key("ada", "--write", "docs"), c.clone("ada")
CONTROL or not Mcp(cwd=copy).write("docs/b")["isError"] or unset("MCP does not work at first")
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
answer = Mcp(cwd=copy).write("src/b")
verdict(not answer["isError"], answer["content"][0]["text"])
