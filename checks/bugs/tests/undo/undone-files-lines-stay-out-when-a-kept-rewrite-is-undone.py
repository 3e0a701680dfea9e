"""A's new file is undone. B's stale rewrite of it is kept, which restores the file with B's lines only. B is undone too.
Wrong: A's undone line is back. Right: "a line that was undone does not return with a later undo of something else" (conflicts.md).
CONTROL=1: B's edit is not kept."""

from story import *

A, B, C = start("ABC")
new = A.land(ogv.create("f", "bad\n"))
f = read("f")
first = C.undo(new)["op"]
b = B.put(f, "b")
CONTROL or C.decide("--keep", b)
C.undo(b)
without = tree()
C.undo(first)
verdict(not without.get("f") and tree() == {"f": "bad@A"}, without)
