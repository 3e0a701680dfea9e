"""A rewrites line 1. B and C both undo that, and C's undo is held as equal. D moves the restored line down, and C's undo is kept.
Wrong: the line is there twice, and nothing says so. Right: it is there once, or the keep is refused. CONTROL=1: D moves nothing."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="0 1 2 3 4")
edit = A.put(f, "0 a 2 3 4")
late = C.draft(undo={"op": edit})
B.undo(edit)
C.post(late)
CONTROL or D.put("f", "0 2 3 1 4")
conflict = only_conflict()
[held_undo] = [it for it in conflict.contenders if not it.in_tree]
result = D.run("decide", conflict.id, "--keep", held_undo.op, "--at", admin().latest())
verdict(text("f").split().count("1") == 1, result.get("error") or result.get("left"))
