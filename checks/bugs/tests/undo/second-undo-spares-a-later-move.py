"""A moves `f` to `g`, and is undone by author. B then makes that move on purpose. A writes more, and is undone by author again.
Wrong: the file is moved back, and nothing is said. Right: B's later work stays."""

from story import *

A, B, C, D, E = start()
f, h = files(f="1", h="1")
A.land(f.move("g"))
E.undo("--author", "A")
B.land(read("f").move("g"))
A.put("h", "1 a")
said = E.undo("--author", "A")["said"]
verdict(tree() == {"g": "1", "h": "1"}, f"said {said!r}")
