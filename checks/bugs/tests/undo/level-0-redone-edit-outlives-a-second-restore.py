# A redone edit is held by a redone delete. The delete is undone anew, that is undone, and the first restore is redone. Right: the edit is in the tree or held.
from story import *

A, B, C = start("ABC", stored="redone-edit-outlives-a-second-restore")
again = "12e460b989da"
scene("a" in held())
last = C.redo_of_level_0(again)
there = [it.path for it in admin().ls()] == ["f"]
words = text("f").split() if there else []
verdict("a" in words + held(), last["said"])
