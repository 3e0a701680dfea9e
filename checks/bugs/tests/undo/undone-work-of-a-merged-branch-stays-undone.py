"""A branch has two works, and the first adds a line to each of two files. It is merged, and A removes one of those lines.
That work is undone, and then A's edit.
Wrong: the undone line is back. Right: it stays out, as an undo "records what it took back".
`CONTROL=1`: the branch has only that work."""

# Known issue: A line from a merged branch's undone work can come back when someone else's removal of it is also undone. [wrong answer]

from story import *

A, B, C = start("ABC")
files(f="1 2 3", g="1", h="1")
lab.cli("branch", "work")
B.repo.latest()
branch = B.repo.on("work")
edits = branch.read("f").write(lines("1 b 2 3")), branch.read("g").write(lines("1 b"))
work = branch.land(*edits, message="Add").op
CONTROL or branch.land(branch.read("h").write(lines("1 more")), message="More")
B.repo.submit("work")
removal = A.put("f", "1 2 3")
C.undo(work, ".")
scene(text("g") == "1")
C.undo(removal)
verdict(text("f") == "1 2 3")
