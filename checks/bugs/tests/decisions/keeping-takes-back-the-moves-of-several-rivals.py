"""Input: A moves `b` down, and C moves `h` up. B's edit of the lines around both places is held, and is kept. B is then undone.
Right: the file is B's, and after the undo it is as A and C had left it. CONTROL=1: C changes nothing.
"""

from story import *

A, B, C = start("ABC")
[f] = files(f="a b c d e f g h i j k l m")
A.put(f, "a c d e f g h i j k l b m")
CONTROL or C.put("f", "a c d h e f g i j k l b m")
before = text("f")
kept = B.put(f, "a b B1 c d B2 e f g h i j k l m")
scene("B1" in held())
B.decide("--keep", kept)
after = text("f")
said = B.undo(kept)["said"]
verdict((after, text("f")) == ("a b B1 c d B2 e f g h i j k l m", before), after, said)
