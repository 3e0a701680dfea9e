"""Over MCP on a branch, `decide` with `content` gives two files that want one path just that content.

Harm: the agent's merge is not what lands. Lines that it had kept are removed, and the merge of the branch deletes them from main.
Promise: mcp.md: `content` "records the agent's own merge". conflicts.md: for `path_taken`, "One file, with your bytes".
Steps: a branch and then main each add `net.toml`. The agent reads the file, which is main's, and gives it back with the
branch's setting added at the end. It gets the branch's file with that setting twice, and without main's lines.
Where the two files differ at the place of its change, it is told to read again, however often it does.
Cause: on a branch, a `path_taken` conflict's `text` is the held file's, and on main the tree's (repo/src/branch/conflicts.rs).
`Reader::choice` (repo/src/reader/conflicts.rs) takes that text for a newer version of what was read, and merges `content` onto it.
CONTROL=1 has both files on main.
"""

from desk import *

SHARED = "\n[log]\nlevel = 'info'\nfile = 'net.log'\n"
MAINS = "[net]\nretries = 5\nverify_tls = true\n" + SHARED
HELD = "[net]\ntimeout = 30\n" + SHARED
MERGE = MAINS + "\n[client]\ntimeout = 30\n"

ada = up()
create(ada, {"README": "x\n"})
ada.start_branch("work", message="Work")
place = "main" if CONTROL else "work"
bob, cy = agent(ada, "bob"), agent(ada, "cy").on(place)
if CONTROL:
    first = bob.sign(ogv.create("net.toml", MAINS), message="Retry")
    time.sleep(1.1)
second = cy.sign(ogv.create("net.toml", HELD), message="Time out")
bob.send(first) if CONTROL else cy.send(second)
cy.send(second) if CONTROL else bob.land(ogv.create("net.toml", MAINS), message="Retry")
need(tree(cy)["net.toml"] == MAINS, tree(cy))
[conflict] = cy.conflicts()

mcp = Mcp(*(() if CONTROL else ("--branch", place)))
mcp("conflicts", id=conflict.id)
need("verify_tls" in mcp("read", path="net.toml"), "the agent did not read main's file")
said = mcp("decide", id=conflict.id, content=MERGE, message="Merge")
got = tree(cy)["net.toml"]
verdict(got == MERGE, said, got.splitlines())
