# Input: C edits `g` and deletes `f`. B's edit of `f` is held, and D keeps all. C is undone, and then D. CONTROL=1: D is undone first.
# Happens: `f` is deleted, though its delete stands undone. Right: it stays.
from story import *

B, C, D = start("BCD")
f, g = files(f="1 2", g="1")
C.put(g, "c")
C.land(f.delete())
B.put(f, "b 1 2")
D.decide("--all")
results = [B.undo("--author", name)["said"] for name in ("DC" if CONTROL else "CD")]
verdict("f" in tree(), *results)
