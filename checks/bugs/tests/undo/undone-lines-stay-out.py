"""A adds two lines, and B deletes one of them. A is undone, and then B.
Wrong: A's line is in the tree again, although all of A was taken back with nothing left. Right: 1 2, as when they are undone in the other order or together."""

from story import *

A, B, C, D, E = start()
files(f="1 2")
a, b = A.put("f", "1 bad bad2 2"), B.put("f", "1 bad 2 b")
said = E.undo(a)["said"], E.undo(b)["said"]
verdict(text("f") == "1 2", f"said {said}")
