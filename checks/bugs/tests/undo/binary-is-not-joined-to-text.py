"""A replaces a small binary by two lines of text, and B rewrites one of those. A is undone.
Wrong: the file is the binary with B's line after it, which nobody wrote. Right: a binary is restored whole or not at all."""

from story import *

A, B, C, D, E = start()
binary = b"\0\1\2\n\3\4\n\5"
files(f=binary)
a = A.put("f", "a a2")
B.put("f", "a b")
said = E.undo(a)["said"]
verdict(b"\0" not in read("f").data or read("f").data == binary, read("f").data, f"said {said!r}")
