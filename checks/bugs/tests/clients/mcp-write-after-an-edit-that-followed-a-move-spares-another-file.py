"""Two conversations share a server. The first reads `config`. Bob moves that away, and writes a new `config`. The first edits
what it has read, and is told of the move. The second reads the new file. The first writes `config`, from what it knows.
Wrong: that replaces all of Bob's file, which it has never read, with no conflict.
Right: "If the file changed between two reads, and a `write` would undo that change, the call is refused" (mcp.md).
CONTROL=1 leaves out the edit.
"""

from desk import *

ada = up()
create(ada, {"config": "1\n2\n"})
bob, mcp = agent(ada, "bob"), Mcp()

mcp("read", path="config")
bob.land(bob.read("config").move("old"), message="Set it aside")
create(bob, {"config": "bob\n"})
if not CONTROL:
    print(edited := mcp("edit", path="config", old="1", new="one", message="Spell it"))
    need("Landed" in edited, edited)
need("bob" in mcp("read", path="config"), "the second read lacks his line")
answer = mcp("write", path="config", content="one\ntwo\n", message="Spell it")
verdict("bob\n" in tree(ada)["config"], answer, tree(ada))
