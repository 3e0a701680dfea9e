# Input: A adds x. B deletes y and x. That is undone. An older client undoes A's edit. B's work is undone by author.
# Happens: x is back, with no remark. Right: x stays out, as A's edit is undone.
from story import *

A, B, C, D = start("ABCD", stored="older-clients-undo-is-no-redo")
scene(text("f") == "1 y 2")
said = C.undo("--author", "B")["said"]
verdict(text("f") == "1 y 2", said)
