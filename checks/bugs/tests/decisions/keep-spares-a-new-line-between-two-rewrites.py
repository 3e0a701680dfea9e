"""A rewrites two adjacent lines, and B's stale rewrite of both is held. C then adds a line between A's two. B is kept.
Wrong: C's line leaves the tree, and is in no conflict. Right: it stays, as do "lines that others have added beside them"
(conflicts.md), or the keep is refused. CONTROL=1: C adds the line below A's two."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2 3 4")
A.put(f, "1 a2 a3 4")
b = B.put(f, "1 b2 b3 4")
C.put("f", "1 a2 a3 c 4" if CONTROL else "1 a2 c a3 4")
said = D.run("decide", only_conflict().id, "--keep", b, "--at", admin().latest())
verdict("c" in text("f").split(), said.get("removed"))
