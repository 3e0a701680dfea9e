"""A file has no final newline. A deletes `3`, and B then deletes the last line, `4`. A is undone.
Wrong: the file is 1 3 2, and nothing is said. Right: 1 2 3."""

from story import *

A, B, C, D, E = start()
files(f=b"1\n2\n3\n4")
a = A.put("f", b"1\n2\n4")
B.put("f", b"1\n2")
said = E.undo(a)["said"]
verdict(text("f") == "1 2 3", read("f").data, f"said {said!r}")
