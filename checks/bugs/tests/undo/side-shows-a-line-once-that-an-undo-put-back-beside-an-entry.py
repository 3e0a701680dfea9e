"""In a list, A removes two lines, C adds an entry where they were, and A's edit is undone. B has seen none of that, and edits
one of the two lines and the next, which is held.
Wrong: B's side shows lines twice. Right: each is there once. `CONTROL=1` leaves out the entry."""

# Known issue: UNWRITTEN side-shows-a-line-once-that-an-undo-put-back-beside-an-entry [wrong answer]

from story import *

A, B, C = start("ABC")
admin().land(ogv.create(".ogvrules", "f=all\n"), message="Rule")
[f] = files(f="1 2 3 4 5")
op = A.put(f, "1 4 5")
CONTROL or C.put("f", "1 entry 4 5")
C.undo(op)
B.put(f, "1 2 b 5")
sides = [(side.text or "").split() for each in only_conflict().contenders for side in each.sides]
verdict(all(len(it) == len(set(it)) for it in sides), sides)
