# A rewrites a line, and B's delete of it is held and kept. Both are undone. Right: the first line is back.
# With CONTROL=1, B rewrites the line instead of deleting it.
from story import *

A, B, C = start("ABC")
(f,) = files(f="a b c d e")
rewrite = A.put(f, "a b A d e")
delete = B.put(f, "a b B d e" if CONTROL else "a b d e")
C.decide("--keep", delete)
B.undo(delete)
scene(text("f") == "a b A d e")
said = A.undo(rewrite)["said"]
verdict(blame("f") == "a b c d e", said)
