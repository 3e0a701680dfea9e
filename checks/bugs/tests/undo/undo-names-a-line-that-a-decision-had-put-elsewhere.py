"""A and B move one line to different places, and B's edit is held. A rewrites the line, all is kept, and the rewrite is undone.
Wrong: the line is there twice, and the result does not say so. Right: it is there once, or is quoted. CONTROL=1: B's edit is dropped."""

from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 3 4 5 x 6")
A.put(f, "x 1 2 3 4 5 6")
B.put(f, "1 2 x 3 4 5 6")
rewrite = A.put("f", "a 1 2 3 4 5 6")
C.decides("--drop" if CONTROL else "--all")
said = C.undo(rewrite)["said"]
verdict(text("f").split().count("x") == 1 or '"x"' in said, said)
