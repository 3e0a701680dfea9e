# In a file with no final newline, B's delete of the last line is dropped, held again, kept and undone. Right: its rival is back.
# With CONTROL=1, the file ends with a newline.
from story import *

A, B, C = start("ABC")
end = "\n" if CONTROL else ""
admin().land(ogv.create("f", "a\nb\nc" + end), message="Start")
f = read("f")
A.land(f.write("a\nb\nA" + end))
delete = B.land(f.write("a\nb" + end))
C.undo(C.decide("--drop"))
[side] = [it for it in only_conflict().contenders if not it.in_tree]
C.decide("--keep", side.op)
scene(text("f") == "a b")
said = B.undo(delete)["said"]
verdict(text("f") == "a b A", said)
