"""A moves the lines `first` and `second` down. B moves `first` back. A's move is undone.
Wrong: `second` comes back above `first`, where it has never stood.
Right: "a line comes back in order with the lines that it has stood beside" (conflicts.md). CONTROL=1: B moves `second` back."""

from story import *

A, B, C = start("ABC")
[f] = files(f="1 first second 4 5 6 7 8")
move = A.put(f, "1 4 5 6 7 first second 8")
B.put("f", "1 second 4 5 6 7 first 8" if CONTROL else "1 first 4 5 6 7 second 8")
said = C.undo(move)["said"]
verdict(text("f") == "1 first second 4 5 6 7 8", said)
