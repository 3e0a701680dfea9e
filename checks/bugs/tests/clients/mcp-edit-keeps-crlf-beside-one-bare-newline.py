"""Over MCP, an edit among CRLF lines keeps their endings, also if one other line of the file ends in a bare newline.

Harm: new lines get bare newlines, a removed line leaves a stray CR, and a quote of two lines is `not_found`.
Promise: mcp.md: a file that has CRLF line endings "keeps them. Write plain newlines".
Steps: `echo >>` has added one line to a file from Windows. The agent adds a line and removes another, far above that.
Cause: `replacement` (repo/src/reader/typed.rs) converts newlines only if every line of the file ends in CRLF.
CONTROL=1 ends the last line in CRLF too.
"""

from desk import *

LAST = b"added = 1\r\n" if CONTROL else b"added = 1\n"

ada = up()
create(ada, {"app.ini": b"[net]\r\nretries = 3\r\n\r\n[log]\r\nlevel = 1\r\nold = 1\r\n\r\n" + LAST})
mcp = Mcp()
mcp("read", path="app.ini")
said = [
    mcp("edit", path="app.ini", old="retries = 3", new="retries = 3\ntimeout = 5", message="Add"),
    mcp("edit", path="app.ini", old="\nold = 1", new="", message="Remove"),
]
ada.latest()
got = ada.read("app.ini").data
verdict(got == b"[net]\r\nretries = 3\r\ntimeout = 5\r\n\r\n[log]\r\nlevel = 1\r\n\r\n" + LAST, said, got)
