# An edit of a deleted file is undone, the file restored and deleted again by undos, the edit redone, the restore redone, the edit undone again, and the restore undone. Right: the undone line is not in the tree.
from story import *

A, B, C = start("ABC", stored="undone-line-stays-out-when-a-restore-is-undone")
restore = "ab11d224d39f"
last = C.redo_of_level_0(restore)
there = [it.path for it in admin().ls()] == ["f"]
words = text("f").split() if there else []
verdict("a" not in words, last["said"])
