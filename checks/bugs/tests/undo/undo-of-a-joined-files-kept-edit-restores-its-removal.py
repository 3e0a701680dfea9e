"""B's held edit also removes line `4`. Its file is joined to another, and B's and D's held edits are kept there together. B is undone.
Wrong: `4` stays out, though only B had removed it. The result says that it may. Right: it returns (conflicts.md, "Deleted lines").
CONTROL=1: the files are not joined."""

# Known issue: Undoing an edit that was kept after its file was joined to another may not restore a line that it removed. [wrong answer]

from story import *

A, B, C, D = start("ABCD")
[f] = files(x="1 2 3 4 5")
A.put(f, "1 a 3 4 5")
b, _ = B.put(f, "1 b 3 5"), D.put(f, "1 d 3 4 5")
move = C.repo.sign(read("x").move("t"), message="Move")
CONTROL or A.land(ogv.create("t", "t\n"))
C.repo.send(move)
CONTROL or C.decide("--all", conflict=only_conflict("path_taken"))
C.decide("--all")
said = C.undo(b)["said"]
verdict(text("t").endswith("1 a d 3 4 5"), said)
