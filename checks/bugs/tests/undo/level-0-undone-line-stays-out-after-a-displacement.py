# Input: A adds `a` and removes `4`. B removes `a`, and A is undone. C's edit, which was signed before B's, removes `1 a` and displaces B's. C is undone.
# Happens: `a` is back, with B's removal held. Right: it stays out.
from story import *

A, B, C = start("ABC", stored="undone-line-stays-out-after-a-displacement")
stale = "f9e076316701"
scene(text("f") == "2 3 4 5")
said = C.undo(stale)["said"]
verdict("a" not in text("f").split(), said)
