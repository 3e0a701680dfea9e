"""An MCP agent reads a file, and renames the word `id`. Meanwhile someone has added a line with `width`.
Wrong: the answer says "Not replaced ... at line 5 ... edit again", though that line has no such word.
Right: the answer names only places that `all` has missed (mcp.md).
`CONTROL=1` adds a line with `size`."""

from desk import *

repo = up()
create(repo, {"f": "id = 1\n" + numbers(3)})
mcp = Mcp()
mcp("read", path="f")
repo.land(repo.read("f").append("size = 2\n" if CONTROL else "width = 2\n"), message="More")
said = mcp("edit", path="f", old="id", new="key", all=True, word=True, message="Rename")
need(said.startswith("Landed"), said)
verdict("Not replaced" not in said, said)
