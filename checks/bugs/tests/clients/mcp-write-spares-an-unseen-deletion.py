# Input: an MCP agent reads a file. Bob deletes line 4, `allow mallory`. The agent reads lines 1-3 again with its version, and writes the file with line 1 changed.
# Wrong: "Landed". `allow mallory` is back, under the agent's name, with no conflict. The agent was shown only lines 1-3, which are as they were.
# Right: Bob's deletion stays, as it does when the second read ends at line 2, or the write is refused or held (mcp.md: "never undone, even by `write`").
import re

from desk import *

OLD = "timeout 30\n# who may log in\nallow ada\nallow mallory\nallow bob\ndeny all\n"
repo = up()
bob = agent(repo, "bob")
create(repo, {"access.conf": OLD})
mcp = Mcp()
version = re.search(r"version (v\w+)", mcp("read", path="access.conf"))[1]
bob.latest()
assert not bob.land(bob.read("access.conf").replace("allow mallory\n", ""), message="Lock mallory out").held
page = mcp("read", path="access.conf", start=1, end=2 if CONTROL else 3, version=version)
assert "allow bob" not in page
answer = mcp(
    "write", path="access.conf", content=OLD.replace("30", "60"), version=version, message="Longer timeout"
)
text = tree(repo)["access.conf"]
verdict("mallory" not in text, repr(answer), repr(text), "conflicts:", len(repo.conflicts()))
