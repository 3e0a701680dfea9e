"""A merge by hand removes the lines of a conflict in a list. A has not seen that, and adds an entry among them.
The merge is undone. Wrong: the conflict's sides have lines twice. Right: each side has each line once."""
# Known issue: In a list, undoing a merge by hand that removed the lines around an entry can leave a conflict whose sides show lines twice. The file is right, so do not copy those sides into a merge. [wrong answer]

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
verdict(all(len(side) == len(set(side)) for side in sides))
