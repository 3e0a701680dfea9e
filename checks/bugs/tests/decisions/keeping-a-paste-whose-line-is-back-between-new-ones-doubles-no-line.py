"""B cuts a line, and pastes it elsewhere in a second edit, which is held. The cut is undone, both neighbours of the line are rewritten, and the paste is kept.
Wrong: the line is there twice, and the result does not say so. Right: it is there once, or the keep is refused. CONTROL=1: the neighbours stay."""

from story import *

A, B, C = start("ABC")
[f] = files(f="0 x 1 2 3 4")
cut = B.put(f, "0 1 2 3 4")
f = read("f")
A.put(f, "0 1 2 3 a 4")
paste = B.put(f, "0 1 2 3 x 4")
C.undo(cut)
CONTROL or C.put("f", "c0 x c1 2 3 a 4")
C.decides("--keep", paste)
verdict(text("f").split().count("x") == 1)
