"""A adds a line, and removes line 3. B's edit of line 2 is held. It is dropped, and that is undone. All is kept, and that is undone.
Then B's side is kept, which shows `b 3`.
Wrong: line 3 stays out. Right: the file has B's side, as after a first keep. `CONTROL=1` leaves out the two undone decisions."""

# Known issue: UNWRITTEN side-kept-at-the-third-try-has-all-its-lines [lost work]

from story import *

A, B, C = start("ABC")
[f] = files(f="0 1 2 3 4")
A.put(f, "0 a 1 2 4")
B.put(f, "0 1 b 3 4")
for way in () if CONTROL else ("--drop", "--all"):
    C.undo(C.decide(way))
scene(text("f") == "0 a 1 2 4" and "3" in held())
print(state())
result = C.run("decide", only_conflict().id, "--keep", "B", "--at", admin().latest())
verdict(text("f") == "0 a 1 b 3 4", result)
