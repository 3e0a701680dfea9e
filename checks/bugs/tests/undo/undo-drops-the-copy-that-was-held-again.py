"""B's held edit is dropped, and an undo of that holds it again. Then B's edit is undone.
Wrong: its line is still held. Right: it is not, or the result says that it is left."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 old 2")
A.put(f, "1 a 2")
edit = B.put(f, "1 b 2")
E.undo(C.decide("--drop"))
scene(held() == ["b"])
result = D.undo(edit)
verdict(not held() or result.get("left"), f"said {result['said']!r}")
