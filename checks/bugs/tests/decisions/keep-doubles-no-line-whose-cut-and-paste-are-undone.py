"""A cuts a line and pastes it in a second edit. B reads the file, both edits are undone, and B's edit beside the paste is kept.
Wrong: the line is in both places. Right: it is there once, or the keep is refused."""

from story import *

A, B, C = start("ABC")
files(f="x 1 2 3 4 5")
cut, paste = A.put("f", "1 2 3 4 5"), A.put("f", "1 2 x 3 4 5")
seen = read("f")
C.undo(cut), C.undo(paste)
scene(text("f") == "x 1 2 3 4 5")
C.decides("--keep", B.put(seen, "1 2 x b 4 5"))
verdict(text("f").split().count("x") == 1)
