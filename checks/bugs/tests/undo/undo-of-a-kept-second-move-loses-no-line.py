"""A moves a line, and B reads the file. A's move is undone. B moves the line on, and is held and kept. B's edit is undone.
Right: the file or a conflict has the line, or the keep is refused. CONTROL=1: B reads after the undo."""

from story import *

A, B, C = start("ABC")
files(f="1 2 3 audit() 4 5 6 7 8")
move = A.put("f", "1 2 3 4 5 6 audit() 7 8")
f = read("f")
C.undo(move)
scene(text("f") == "1 2 3 audit() 4 5 6 7 8")
second = B.put("f" if CONTROL else f, "1 2 3 4 5 6 7 8 audit()")
if conflicts() and not C.decides("--keep", second):
    verdict(True, "the keep is refused")
scene(text("f") == "1 2 3 4 5 6 7 8 audit()")
said = C.undo(second)["said"]
verdict(text("f").split().count("audit()") == 1 or "audit()" in held(), said)
