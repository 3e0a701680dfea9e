"""A deletes `x`, and is undone by author. B then deletes `x` on purpose. A writes more, and is undone by author again.
Wrong: `x` comes back, and nothing is said. Right: B's later work stays."""

from story import *

A, B, C, D, E = start()
files(f="1 x 2", g="1")
A.put("f", "1 2")
E.undo("--author", "A")
B.put("f", "1 2")
A.put("g", "1 a")
said = E.undo("--author", "A")["said"]
verdict(tree() == {"f": "1 2", "g": "1"}, f"said {said!r}")
