"""Three edits in a row, with no conflict. The last is undone, and then the one before it.
Wrong: the file is `a y`, an order that it never had. Right: `y a`, as after the first edit."""

from story import *

A, B, C, D, E = start()
files(f="y old")
A.put("f", "y a")
b, c = B.put("f", "y b"), C.put("f", "c c2")
said = E.undo(c)["said"], E.undo(b)["said"]
verdict(text("f") == "y a", f"said {said}")
