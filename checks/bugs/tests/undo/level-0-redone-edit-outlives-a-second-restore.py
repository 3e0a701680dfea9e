# Known issue: At level 0, if undos restore and delete a file twice after an edit of it was undone and redone, redoing the first restore leaves that edit's lines out. `ogv log -p` has them. Raise the level. [lost work]
# Needs version 0.1.
# A redone edit is held by a redone delete. The delete is undone anew, that is undone, and the first restore is redone. Right: the edit is in the tree or held.
# CONTROL=1: a repository of the present level.
from story import *

A, B, C = start("ABC", level_0=not CONTROL)
[f] = files(f="1 2")
delete = B.land(f.delete())
undo_edit = C.undo(A.put(f, "a 1 2"))["op"]
restore = C.undo(delete)["op"]
again = C.undo(restore)["op"]
C.undo(undo_edit)
C.undo(C.undo(delete)["op"])
scene("a" in held())
last = C.undo(again)
there = [it.path for it in admin().ls()] == ["f"]
words = text("f").split() if there else []
verdict("a" in words + held(), last["said"])
