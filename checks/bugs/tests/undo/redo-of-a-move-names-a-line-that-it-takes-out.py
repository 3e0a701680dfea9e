"""D moves a line to the top. A replaces it there, and D undoes that. All of D's work is undone, so the line is in its first place.
B rewrites what A wrote. Then that undo is undone.
Wrong: the line leaves its first place and does not come to the top, and the result does not quote it.
Right: the file has it, or the result quotes it. CONTROL=1: B rewrites nothing."""

from story import *

A, B, C, D = start("ABCD")
files(f="a b c x d")
D.put("f", "x a b c d")
D.undo(A.put("f", "m n b c d"))
undo = C.undo("--author", "D")["op"]
scene(text("f") == "m n b c x d")
CONTROL or B.put("f", "M n b c x d")
said = C.undo(undo)["said"]
verdict("x" in text("f") or '"x"' in said, said)
