"""Two conversations share a server, and both work on main. The first reads a file, and Bob adds a line to it. The second
makes sure that it is on main, and reads the file. The first writes the file, from what it has read.
Wrong: that lands, and takes Bob's line out with no conflict.
Right: "If the file changed between two reads, and a `write` would undo that change, the call is refused" (mcp.md).
CONTROL=1 leaves out the `switch`.
"""

from desk import *

ada = up()
create(ada, {"f": "1\n2\n3\n4\n"})
bob, mcp = agent(ada, "bob"), Mcp()

mcp("read", path="f")
bob.land(bob.read("f").append("bob\n"), message="His line")
CONTROL or mcp("switch", name="main")
need("bob" in mcp("read", path="f"), "the second read lacks his line")
answer = mcp("write", path="f", content="one\n2\n3\n4\n", message="Spell it")
text = tree(ada)["f"]
verdict("bob\n" in text, answer, repr(text))
