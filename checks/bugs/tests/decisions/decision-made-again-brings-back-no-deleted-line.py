# With CONTROL=1, that line is rewritten instead, and the decision is refused.
from story import *

A, B, C, D = start("ABCD")
(f,) = files(f="a b c d")
rival = A.put(f, "a A c d")
edit = B.put(f, "a b B d")
A.undo(rival)
scene(text("f") == "a b c d")
shown = C.run("conflicts")["conflicts"][0]
D.put("f", "a D c d" if CONTROL else "a c d")
result = C.run("decide", shown["id"], "--keep", edit)
verdict("b" not in text("f").split(), result)
