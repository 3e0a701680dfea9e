"""A merge by hand removes the lines of a conflict in a list. A has not seen that, and adds an entry among them.
The merge is undone. Wrong: the conflict's sides have lines twice, and keeping B's leaves lines of A's. Right: neither."""
from story import *

A, B, C = start("ABC")
admin().land(ogv.create(".ogvrules", "f=all\n"), message="Rule")
[f] = files(f="1 2 3")
A.put(f, "1 a 2 b")
B.put(f, "1 c 3")
old = read("f")
merge = C.merge("")
A.put(old, "1 a 2 entry b")
C.undo(merge)
scene(text("f") == "1 a 2 entry b")
sides = [(side.text or "").split() for each in only_conflict().contenders for side in each.sides]
C.decide("--keep", "B")
verdict(all(len(it) == len(set(it)) for it in sides) and sorted(text("f").split()) == ["1", "3", "c", "entry"], sides)
