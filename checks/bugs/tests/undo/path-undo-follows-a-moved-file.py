"""A changes `f` and `h`, and B then moves `f` to `g`. A's change is undone for the paths `f` and `h`, as it named them.
Wrong: it succeeds, A's line stays in `g`, and nothing is said. Right: the line goes, or the result says that `f` chose no file."""

from story import *

A, B, C, D, E = start()
f, h = files(f="1", h="1")
change = A.land(f.write("1\nbad\n"), h.write("1\nbad\n"))
B.land(read("f").move("g"))
said = E.undo(change, "f", "h")["said"]
verdict(text("g") == "1" or "f:" in said, f"said {said!r}")
