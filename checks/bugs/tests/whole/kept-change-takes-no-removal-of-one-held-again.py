"""B's held change X removes a line of `f`, and adds one to `g`. B's next change, Y, builds on it in `f`. X is dropped, that is
undone, and Y is kept. Wrong: X's removal is in `f`, while its line in `g` is still held.
Right: the keep is refused ("A held change is built on another held change", conflicts.md), or X is in both files or neither.
CONTROL=1: X is not dropped and held again."""

# Known issue: Keeping a change built on another that was dropped and then held again can apply only part of that earlier change. [broken promise]

from story import *

A, B, C = start("ABC")
f, g, h = files(f="1 2 3 4", g="g", h="h")
A.put(g, "g A")
first = B.repo.sign(f.write(lines("1 3 4")), g.append("X\n"), message="X")
second = B.repo.sign(first.applied_to(f).write(lines("1 Y 3 4")), h.append("Y\n"), message="Y")
x, y = B.repo.send(first).op, B.repo.send(second).op
of = lambda op: next(it for it in conflicts() if any(each.op == op for each in it.contenders))
scene(len(conflicts()) == 2)
if not CONTROL:
    C.undo(C.decide("--drop", conflict=of(x)))
result = C.run("decide", of(y).id, "--keep", y, "--at", admin().latest())
verdict(("2" not in text("f")) == ("X" in text("g")), result.get("error", "decided"))
