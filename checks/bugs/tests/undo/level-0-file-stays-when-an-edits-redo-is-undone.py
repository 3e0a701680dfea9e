# Known issue: At level 0, if an edit of a deleted file is redone and the delete is undone for the second time, undoing that redo deletes the whole file in silence. Undo that, or raise the level. [wrong answer]
# Needs version 0.1.
# A redone edit is held by a redone delete. The delete is undone anew, and then the redo of the edit. Right: the file stays, as 1 2.
# CONTROL=1: a repository of the present level.
from story import *

A, B, C = start("ABC", level_0=not CONTROL)
[f] = files(f="1 2")
delete = B.land(f.delete())
undo_edit = C.undo(A.put(f, "a 1 2"))["op"]
restore = C.undo(delete)["op"]
C.undo(restore)
redo_edit = C.undo(undo_edit)["op"]
C.undo(delete)
last = C.undo(redo_edit)
there = [it.path for it in admin().ls()] == ["f"]
words = text("f").split() if there else []
verdict(words == ["1", "2"], last["said"])
