# Input: D deletes f and turns g into a link, and A turns it into a document. D's change is undone, and then A's. CONTROL=1 undoes them newest first.
# Wrong: g is a link whose target is its three old lines. Right: it is a regular file.
from story import *

A, D = start("AD")
f, g = files(f="0", g="1 2 3")
link = D.land(g.write("target"), g.chmod("symlink"), f.delete())
g = read("g")
edit = A.land(g.write("text\n"), g.chmod("file"))
for op in (edit, link) if CONTROL else (link, edit):
    A.undo(op, ".")
verdict(read("g").mode == "file", read("g").mode)
