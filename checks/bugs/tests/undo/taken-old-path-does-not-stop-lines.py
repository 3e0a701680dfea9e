"""A adds a line to `f`, and moves it to `g`. Someone makes a new `f`. A is undone.
Wrong: A's line stays in `g`, and the answer speaks only of the path `f`. Right: the file stays at `g`, without A's line."""

from story import *

A, B, C, D, E = start()
files(f="1 2", h="1")
A.put("f", "1 bad 2")
A.land(read("f").move("g"))
A.put("h", "1 bad")
files(f="new")
said = E.undo("--author", "A")["said"]
verdict(tree() == {"f": "new", "g": "1 2", "h": "1"}, f"said {said!r}")
