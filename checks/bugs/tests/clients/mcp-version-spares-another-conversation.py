# Input: two conversations share one MCP server. B reads a file, and then A does. B lands an `edit` with no `version`, which is optional.
# A then lands a `write` of what it read, with another line changed, and gives its own `version`.
# Wrong: B's edit was booked under A's version. So A's write says "Landed" and takes B's landed line back, with no conflict.
# Right: "a change that gives its version is made against exactly what that conversation read", so B's line stays, or A is refused.
import re

from desk import *

text = "".join(f"line {number}\n" for number in range(1, 10))
up_with({"a.txt": text.encode()})
mcp = Mcp()
mcp("read", path="a.txt")
version_of_a = re.search(r"version (v\w+)", mcp("read", path="a.txt"))[1]
need(
    mcp("edit", path="a.txt", old="line 2", new="B wrote this", message="B").startswith("Landed"), "B's edit"
)
print(
    mcp(
        "write",
        path="a.txt",
        content=text.replace("line 8", "A wrote this"),
        version=version_of_a,
        message="A",
    )
)
got = printed("cat", "a.txt")
print(got)
sys.exit(b"B wrote this" not in got)
