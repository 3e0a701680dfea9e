# Input: over MCP, `decide` puts "é" in a Latin-1 file with old and new; `decide` gives the content of a deleted CRLF file with a BOM; `edit` with `word` adds a line to a CRLF file.
# Wrong: all say "Landed". The first file gets two encodings. The second loses its BOM and CRs, and so its line authors. The third gets a bare LF.
# Right: mcp.md, "Bytes that a model cannot see": garbled text is refused, and a file keeps its endings and its mark. CONTROL=1 uses `edit` and `write`.
from desk import *

repo = up()
bob, mcp = agent(repo, "bob"), Mcp()
create(repo, {"latin": b"caf\xe9\n.\nx = 1\n", "gone": b"\xef\xbb\xbfa\r\nb\r\nc\r\n", "crlf": b"a\r\nb\r\n"})
if CONTROL:
    [mcp("read", path=path) for path in ("latin", "gone")]
    mcp("edit", path="latin", old="x = 1", new="x = é", message="Edit")
    mcp("write", path="gone", content="a\nBB\nc\n", message="Write")
else:
    latin, gone = repo.read_many(["latin", "gone"])
    bob.latest()
    bob.land(bob.read("latin").replace("1", "2"), message="First")
    bob.land(bob.read("gone").delete(), message="Delete")
    ids = [
        repo.land(edit, message="Second").conflicts[0]
        for edit in (latin.replace("1", "3"), gone.replace("b", "B"))
    ]
    mcp("conflicts")
    mcp("decide", id=ids[0], old="x = 2", new="x = é", message="Merge")
    assert mcp("decide", id=ids[1], content="a\nBB\nc\n", message="Merge").startswith("Landed")
mcp("read", path="crlf")
mcp("edit", path="crlf", old="a", new="a\nnew", all=True, word=not CONTROL, message="Add")
repo.latest()
data = {file.path: file.data for file in repo.checkout()}
wrong = {
    "latin": "é".encode() in data["latin"],
    "gone": data["gone"] != b"\xef\xbb\xbfa\r\nBB\r\nc\r\n",
    "crlf": data["crlf"].count(b"\n") != data["crlf"].count(b"\r\n"),
}
verdict(not any(wrong.values()), wrong, data)
