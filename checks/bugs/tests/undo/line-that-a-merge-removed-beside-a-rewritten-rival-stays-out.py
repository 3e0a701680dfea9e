"""D rewrites A's contested line, and the one below it to `secret`. C's merge by hand adds B's held line, and removes `secret`. B is undone.
Wrong: `secret` comes back. Right: only B's line goes. CONTROL=1: D leaves A's line."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 old public 4")
_, b = A.put(f, "1 a public 4"), B.put(f, "1 b public 4")
D.put("f", "1 a secret 4")
CONTROL or D.put("f", "1 d secret 4")
C.merge(text("f").replace("secret", "b"))
C.undo(b)
verdict("secret" not in text("f"))
