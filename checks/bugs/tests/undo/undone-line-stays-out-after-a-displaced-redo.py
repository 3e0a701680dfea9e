# Known issue: If a stale edit pushes an undo and its redo into a conflict, and they are undone, held again and merged by hand, undoing the first can bring back a line whose writer stands undone. Delete it again. [wrong answer]
# Needs version 0.1.
# Input: A's line is undone and redone, and B's stale edit displaces both. A is undone again. The first undo is dropped and held again, and a merge by hand closes the conflict. The first undo is then undone.
# Wrong: `a` is back. Right: it stays out, as the second undo of A stands. CONTROL=1: the first undo is not dropped and held again.
from story import *

A, B, C = start("ABC", level_0=True)
# The redo and the stale edit are equally deep, so their ids say which wins.
for path in map("f{}".format, range(40)):
    [f] = files(**{path: "0 1 2 3"})
    edit = A.put(f, "0 1 2 3 a")
    undo = C.draft(undo={"op": edit})
    for word in "xyz":
        B.put(path, f"{word} 1 2 3 a")
    late = B.repo.sign(read(path).write(lines("z 1 2 3 a b")), message="Edit")
    first = C.post(undo)
    C.undo(first)
    B.repo.send(late)
    if "b" in text(path).split():
        break
    while conflicts():
        C.decide("--drop", conflict=conflicts()[0])
run("cluster", "upgrade", "c")
C.undo(edit)
scene(text(path) == "z 1 2 3 b")
CONTROL or C.undo(C.undo(first)["op"])
C.merge("z 1 2 3")
said = C.undo(first)["said"]
verdict("a" not in text(path).split(), said)
