"""`.gitattributes` says `* eol=native`, as after a move from Subversion. Git knows only `lf` and `crlf`, so `git add` changes nothing.
Wrong: the export, or a mirror, stores a PNG without the CR of its signature, and says nothing.
Right: "Files are stored as `git add` would store them" (git.md).
With CONTROL=1 it says `* text=auto eol=native`.
"""

from desk import *

files = {
    ".gitattributes": b"* text=auto eol=native\n" if CONTROL else b"* eol=native\n",
    "logo.png": b"\x89PNG\r\n\x1a\n\0\0\0\rIHDR",
}
create(up(), files)
for path, data in files.items():
    put(f"g/{path}", data)
git("g", "init", "-q")
git("g", "add", "-A")
cli("git", "export", "g")
added, exported = (git("g", "cat-file", "-s", f"{where}:logo.png") for where in ("", "ogv"))
verdict(added == exported, "Git stores", added, "bytes, and the export", exported)
