"""In a list, B's removal of `1 2` is held. C's entry between those is undone and redone. B is kept, and that keep is undone.
D rewrites the entry, and B is kept again.
Wrong: the entry has its old text. Right: it has D's. CONTROL=1: the entry is not undone."""

from story import *

A, B, C, D = start("ABCD")
_, f = files(**{".ogvrules": "f=all", "f": "0 1 2 3 4"})
A.put(f, "0 1 2 4")
B.put(f, "0 3 4")
entry = C.put(f, "0 1 c 2 3 4")
CONTROL or C.undo(C.undo(entry)["op"])
A.undo(A.decide("--keep", "B"))
D.put("f", "0 1 d 2 4")
A.decide("--keep", "B")
verdict(text("f") == "0 d 3 4")
