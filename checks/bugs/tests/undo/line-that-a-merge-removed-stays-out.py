"""C merges A's and B's lines by hand, and also removes an unrelated line, `secret`. B's edit is undone.
Wrong: `secret` comes back, and nothing is said. Right: only B's line goes."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 old 2 3 secret 4")
A.put(f, "1 a 2 3 secret 4")
b = B.put(f, "1 b 2 3 secret 4")
C.merge("1 a b 2 3 4")
said = E.undo(b)["said"]
verdict(text("f") == "1 a 2 3 4", f"said {said!r}")
