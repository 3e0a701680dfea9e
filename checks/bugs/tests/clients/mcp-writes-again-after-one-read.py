# Input: one conversation, and nobody else. It reads a file once, adds a debug line with `edit`, and takes it out with `write`, giving its read's version.
# Wrong: refused: "changed at line 2 between two reads ... give the `version` from your own read". There was one read, and that version was given.
# Right: "The version stays good through the conversation's own changes" (mcp.md). CONTROL=1 gives the version to `edit` too.
import re

from desk import *

repo = up()
create(repo, {"f": "1\n2\n3\n"})
mcp = Mcp()
version = re.search(r"version (v\w+)", mcp("read", path="f"))[1]
first = mcp(
    "edit", path="f", old="1\n", new="1\ndebug\n", message="m", **({"version": version} if CONTROL else {})
)
assert first.startswith("Landed"), first
answers = [
    mcp("write", path="f", content="1\n2\n3\n4\n", message="m", **named)
    for named in ({}, {"version": version})
]
verdict(tree(repo) == {"f": "1\n2\n3\n4\n"}, answers)
