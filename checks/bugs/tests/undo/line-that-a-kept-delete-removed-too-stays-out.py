# Two edits delete one line, the held one is kept, and the other is undone. Right: the line stays out.
# With CONTROL=1, B's edit also adds a line beside A's, and all are kept.
from story import *

A, B, C = start("ABC")
(f,) = files(f="a b c d e f g")
first = A.put(f, "a A c d e g")
second = B.put(f, "a b B c d e g" if CONTROL else "a b c d e g")
C.decide(*(["--all"] if CONTROL else ["--keep", second]))
scene("f" not in text("f") and not conflicts())
said = A.undo(first)["said"]
verdict(text("f") == ("a b B c d e g" if CONTROL else "a b c d e g"), said)
