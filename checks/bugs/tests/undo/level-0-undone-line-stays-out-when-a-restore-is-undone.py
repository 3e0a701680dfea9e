# Known issue: At level 0, undoing the restore of a deleted file can bring back a line whose edit was undone, redone and undone again. Delete it, or raise the level. [wrong answer]
# Needs version 0.1.
# An edit of a deleted file is undone, the file restored and deleted again by undos, the edit redone, the restore redone, the edit undone again, and the restore undone. Right: the undone line is not in the tree. SHORT=1: the older, shorter way.
# CONTROL=1: a repository of the present level.
from story import *

A, B, C = start("ABC", level_0=not CONTROL)
[f] = files(f="1 2")
delete = B.land(f.delete())
undo_edit = C.undo(A.put(f, "a 1 2"))["op"]
restore = C.undo(delete)["op"]
if os.environ.get("SHORT"):
    C.undo(C.undo(undo_edit)["op"])
    last = C.undo(restore)
else:
    again = C.undo(restore)["op"]
    redo_edit = C.undo(undo_edit)["op"]
    restore = C.undo(again)["op"]
    C.undo(redo_edit)
    last = C.undo(restore)
there = [it.path for it in admin().ls()] == ["f"]
words = text("f").split() if there else []
verdict("a" not in words, last["said"])
