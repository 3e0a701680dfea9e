# Needs version 0.1.
# Input: A swaps two lines, and then adds one. An older client, whose undos list no targets, undoes all of A and takes that back. A is undone again.
# Wrong: the line `a`, which A only moved, is lost: "b c d".
# Right: "a b c d". CONTROL=1 has this build make all three undos.
from story import *

A, B = start("AB", level_0=True)
older = OGV if CONTROL else OGV_0_1
files(f="a b c d")
A.put("f", "b a c d")
A.put("f", "b a c new d")
first = cli("undo", "--author", "A", "--key", B.key, binary=older)
scene(text("f") == "a b c d")
cli("undo", first["op"], "--key", B.key, binary=older)
scene(text("f") == "b a c new d")
said = B.undo("--author", "A")["said"]
verdict(text("f") == "a b c d", said)
