# A rewrites `b`, and `d e`. B rewrites `e`, and D deletes `c`: those two do not touch. With CONTROL=1, A leaves `b`.
from story import *

A, B, C, D = start("ABCD")
(f,) = files(f="a b c d e f g h")
A.put(f, "a b c A2 f g h" if CONTROL else "a A1 c A2 f g h")
edits = [B.put(f, "a b c d B1 f g h"), D.put(f, "a b d e f g h")]
scene(len(conflicts()) == 2)
for op in edits:
    C.decide("--keep", op, conflict=next(it for it in conflicts() if op in [each.op for each in it.contenders]))
verdict(text("f") == "a b d B1 f g h")
