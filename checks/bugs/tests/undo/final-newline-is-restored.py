"""A takes away a file's final newline, and B appends a line. B is undone, and then A.
Wrong: "nothing is left to undo", and the newline stays away. Right: the file is as it began."""

from story import *

A, B, C, D, E = start()
files(f=b"y\n")
a, b = A.put("f", b"y"), B.put("f", b"y\nb\n")
said = E.undo(b)["said"], E.undo(a)["said"][:90]
verdict(read("f").data == b"y\n", read("f").data, f"said {said}")
