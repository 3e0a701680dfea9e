"""Input: A removes a line, or moves or deletes a file, and B's rival is held. C lists the conflict, A's edit is undone, and C keeps A.
Right: nothing is decided, as the tree would have neither side. Once A's edit is back, the same keep lands.
"""

from story import *

A, B, C = start("ABC")
f, g, h = files(f="1 old 2", g="3", h="4")
wrong = []
for ours, theirs in [
    (f.write(lines("1 2")), f.write(lines("1 b 2"))),
    (g.move("a"), g.move("b")),
    (h.delete(), h.write(lines("4 b"))),
]:
    op = A.land(ours)
    B.land(theirs)
    keep = ["decide", only_conflict().id, "--keep", "A", "--at", admin().latest()]
    undo = A.undo(op)["op"]
    first = C.run(*keep)
    A.undo(undo)
    second = C.run(*keep)
    if "nothing was decided" not in first.get("error", "") or "error" in second:
        wrong.append((first, second))
    while conflicts():
        C.decide("--drop", conflict=conflicts()[0])
verdict(not wrong, wrong)
