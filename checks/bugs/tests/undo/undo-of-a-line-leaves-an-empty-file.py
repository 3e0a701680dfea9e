# Input: A makes a file, B adds a line, and A is undone: the file stays. B empties it. C adds a line, and that is undone.
# Wrong: the file is deleted, though C neither made nor restored it. 0.2.0 leaves it empty.
# Right: the file is as before C wrote. CONTROL=1 does not undo A.
from story import *

A, B, C, D = start("ABCD")
a = A.land(ogv.create("f", lines("a")))
B.put("f", "a b")
if not CONTROL:
    D.undo(a)
B.put("f", "")
c = C.put("f", "c")
result = D.undo(c)
verdict("f" in tree(), result["said"])
