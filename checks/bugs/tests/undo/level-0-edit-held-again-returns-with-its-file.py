# Input: B deletes `f`, and A's edit of it is undone. The delete is undone and redone. A's edit is redone, which opens its conflict again. The redo of the delete is undone.
# Wrong: `a` is neither in the tree nor held. Right: it is in one of them.
from story import *

A, B, C = start("ABC", stored="edit-held-again-returns-with-its-file")
redo = "ce74030cad05"
scene("a" in held())
said = C.redo_of_level_0(redo)["said"]
words = [] if "feature level 0" in said else text("f").split()
verdict("a" in words + held(), said)
