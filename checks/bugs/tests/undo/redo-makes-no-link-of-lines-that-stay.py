# Input: A makes `f` a link and edits `g`. The link is undone three times over. A is undone, and then the third undo. CONTROL=1: A is not undone.
# Wrong: `f` is a link that holds a document. Right: it is a regular file, or a link to its target.
from story import *

A, B = start("AB")
f, g = files(f="1 2", g="1")
op = A.land(f.write("target"), f.chmod("symlink"))
for _ in range(3):
    op = B.undo(op)["op"]
A.put(g, "1 a")
CONTROL or B.undo("--author", "A")
said = B.undo(op)["said"]
verdict(read("f").mode != "symlink" or read("f").text == "target", said)
