"""A moves a line, which is undone. B's move of its neighbour is held, and all is kept. Then C's stale edit of the three is merged by hand,
and D's stale insertion among them is kept.
Wrong: B's line is there twice. Right: it is there once at most, or the keep is refused."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="0 1 2 3 4 5 6 7")
first = A.put(f, "4 0 1 2 3 5 6 7")
early = read("f")
A.undo(first)
f = read("f")
B.put(early, "4 0 1 2 5 3 6 7")
B.decide("--all")
scene(text("f") == "0 1 2 4 5 3 6 7")
C.put(f, "0 1 2 3 c 6 7")
C.merge("0 1 2 merged 6 7")
D.decides("--keep", D.put(f, "0 1 2 3 d 4 5 6 7"))
verdict(text("f").split().count("3") < 2)
