"""A moves a line, and B rewrites it there. A is undone, and then B.
Wrong: the first undo brings the old text back beside B's. Right: only the second does. CONTROL=1: B removes the line."""

from story import *

A, B, C = start("ABC")
[f], new = files(f="1 old 2 3 4 5 6"), "" if CONTROL else "new "
move = A.put(f, "1 2 3 4 old 5 6")
rewrite = B.put("f", f"1 2 3 4 {new}5 6")
C.undo(move)
between = text("f")
C.undo(rewrite)
verdict(between == f"1 2 3 4 {new}5 6" and text("f").count("old") == 1, between)
