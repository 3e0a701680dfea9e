# Input: A swaps two lines, and then adds one. An older client, whose undos list no targets, undoes all of A and takes that back. A is undone again.
# Wrong: the line `a`, which A only moved, is lost: "b c d".
# Right: "a b c d".
from story import *

A, B = start("AB", stored="moved-line-outlives-an-older-clients-redo")
said = B.undo("--author", "A")["said"]
verdict(text("f") == "a b c d", said)
