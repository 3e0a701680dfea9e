"""A moves a line, and that is undone. B, who read the file in between, adds a line beside the moved one, and is held and kept.
A's move is undone once more. Right: the file has the line once, or the keep is refused. CONTROL=1: B's edit is dropped."""

from story import *

A, B, C = start("ABC")
files(f="audit() 1 2 3 4 5 6")
move = A.put("f", "1 2 3 4 5 6 audit()")
f = read("f")
C.undo(move)
kept = B.put(f, "1 2 3 4 5 6 b audit()")
C.decide("--drop") if CONTROL else C.decides("--keep", kept)
said = C.undo(move)["said"]
verdict(text("f").split().count("audit()") == 1 or "audit()" in held(), said)
