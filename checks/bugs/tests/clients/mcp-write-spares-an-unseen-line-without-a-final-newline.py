"""A file has no final newline. Two conversations of one server read it. Each writes it with a new last line, and ends
its text with a newline, as models do. Neither gives a `version`.
Wrong: both are `Landed`, and the first one's line is gone, with no conflict.
Right: a call is refused if the file was read twice, and it "would replace lines that the agent has written since" (mcp.md).
With CONTROL=1 the file has its final newline.
"""

from desk import *

ada = up()
create(ada, {"f": "1\n2\n3" + "\n" * CONTROL})
mcp = Mcp()
mcp("read", path="f")
mcp("read", path="f")
first = mcp("write", path="f", content="1\n2\n3\nfirst\n", message="First")
need(first.startswith("Landed"), first)
second = mcp("write", path="f", content="1\n2\n3\nsecond\n", message="Second")
text = tree(ada)["f"]
verdict("first\n" in text, second, repr(text))
