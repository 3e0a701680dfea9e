"""A deletes line `2`, and B then deletes its neighbour `3`. A is undone, and then B.
Wrong: the file is 1 3 2 4, and nothing is said. Right: 1 2 3 4."""

from story import *

A, B, C, D, E = start()
files(f="1 2 3 4")
first, second = A.put("f", "1 3 4"), B.put("f", "1 4")
said = E.undo(first)["said"], E.undo(second)["said"]
verdict(text("f") == "1 2 3 4", f"said {said}")
