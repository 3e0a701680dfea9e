"""Two conversations share a server. The first reads `config`. Bob moves that away, and writes a new `config`, which the
second reads. The first writes `config`, from what it has read.
Wrong: that lands, and replaces all of Bob's file, with no conflict.
Right: "If the file changed between two reads, and a `write` would undo that change, the call is refused" (mcp.md).
With CONTROL=1 Bob rewrites the file in its place.
"""

from desk import *

ada = up()
create(ada, {"config": "retries = 3\nwait = 1\n"})
bob, mcp = agent(ada, "bob"), Mcp()

mcp("read", path="config")
old = bob.read("config")
edits = [old.write("bob: all new\n")] if CONTROL else [old.move("config.old"), ogv.create("config", "bob: all new\n")]
bob.land(*edits, message="Another format")
need("bob" in mcp("read", path="config"), "the second read lacks his line")
answer = mcp("write", path="config", content="retries = 5\nwait = 1\n", message="Retry more")
verdict("bob" in tree(ada)["config"], answer, tree(ada))
