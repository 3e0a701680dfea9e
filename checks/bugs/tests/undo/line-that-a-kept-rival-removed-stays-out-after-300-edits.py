"""A and B both replace `old`, and both are kept. D writes around their lines, and appends 300 more, one by one. A is undone.
Wrong: `old` is back beside B's line, though B's edit stays and removed it too. Nothing is said.
Right: it stays out (conflicts.md, "Deleted lines"), or the undo is refused. CONTROL=1: 30 lines are appended."""

# Known issue: UNWRITTEN line-that-a-kept-rival-removed-stays-out-after-300-edits [wrong answer]

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="0 1 old 2 3 4")
a, b = A.put(f, "0 1 a 2 3 4"), B.put(f, "0 1 b 2 3 4")
C.decide("--all")
D.put("f", "0 1 x a y b w 2 3 4")
for n in range(30 if CONTROL else 300):
    D.land(read("f").append(f"z{n}\n"))
said = C.undo(a)["said"]
got = [word for word in text("f").split() if word[0] != "z"]
lab.verdict("old" not in got, got, f"said {said!r}")
