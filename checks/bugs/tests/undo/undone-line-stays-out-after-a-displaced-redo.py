# Input: A's line is undone and redone, and B's stale edit displaces both. A is undone again. The first undo is dropped and held again, and a merge by hand closes the conflict. The first undo is then undone.
# Wrong: `a` is back. Right: it stays out, as the second undo of A stands.
from story import *

A, B, C = start("ABC", stored="undone-line-stays-out-after-a-displaced-redo")
path = "f0"
edit = "ba22d368b2f1"
first = "c6aa6e70a371"
C.undo(edit)
scene(text(path) == "z 1 2 3 b")
C.undo(C.undo(first)["op"])
C.merge("z 1 2 3")
said = C.undo(first)["said"]
verdict("a" not in text(path).split(), said)
