"""A's new file is undone. B's stale rewrite of it is kept, which restores the file with B's lines only. B is undone too.
Wrong: A's undone line is back. Right: "a line that was undone does not return with a later undo of something else" (conflicts.md).
CONTROL=1: B's edit is not kept."""

# Known issue: If a new file is undone and a stale rewrite of it is kept, undoing that rewrite brings the undone lines back. [wrong answer]

from story import *

A, B, C = start("ABC")
new = A.land(ogv.create("f", "bad\n"))
f = read("f")
C.undo(new)
b = B.put(f, "b")
CONTROL or C.decide("--keep", b)
C.undo(b)
verdict("bad" not in tree().get("f", ""))
