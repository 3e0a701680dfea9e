"""B's edit of a list's first line is held, undone and redone. A merge by hand puts that line in, and changes nothing else.
A has not seen the merge, and adds an entry between 3 and 4.
Wrong: the entry is the list's last line. Right: it is between 3 and 4. `CONTROL=1` leaves the undo and redo out."""
from story import *

A, B, C = start("ABC")
admin().land(ogv.create(".ogvrules", "f=all\n"), message="Rule")
[f] = files(f="0 1 2 3 4 5 6 7")
A.put(f, "1 2 3 4 5 6 7")
op = B.put(f, "b 1 2 3 4 5 6 7")
CONTROL or A.undo(A.undo(op)["op"])
old = read("f")
C.merge("b 1 2 3 4 5 6 7")
A.put(old, "1 2 3 entry 4 5 6 7")
verdict(text("f") == "b 1 2 3 entry 4 5 6 7")
