# Input: A rewords a list's last line. B appends an entry. A, who has not seen that, removes the last line and the newline before it, which is undone. The entry is undone and redone.
# Right: the entry is back at the end. CONTROL=1: A leaves the newline.
from story import *

A, B = start("AB")
files(**{".ogvrules": "f=all", "f": "1 2 3"})
A.put("f", "1 2 a")
seen = read("f")
entry = B.put(seen, "1 2 a b")
A.undo(A.land(seen.write("1\n2" + "\n" * CONTROL)))
scene(text("f") == "1 2 a b")
B.undo(B.undo(entry)["op"])
verdict(text("f") == "1 2 a b")
