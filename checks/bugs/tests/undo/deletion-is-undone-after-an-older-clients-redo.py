# Input: A deletes a line. B undoes that. C, with an older client, takes the undo back. B undoes A's edit again.
# Wrong: "nothing is left to undo", as C's change lists no target and so looks like a deletion of its own.
# Right: the line is back.
from story import *

A, B, C = start("ABC", stored="deletion-is-undone-after-an-older-clients-redo")
op = "b78b1b354730"
said = B.undo(op)["said"]
verdict(text("f") == "a b c", said)
