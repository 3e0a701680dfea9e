"""A deletes a file, and B's stale line is held. C keeps it, which restores the file, and undoes that. D has just moved the file, so the
undo is held, and is then kept. B's line, held again, is dropped. E's stale edit of another line is kept.
Wrong: the restored file has B's line, which was undone and dropped, and lacks line 2. Right: 1 2 3 4 5 6 eve 8.
CONTROL=1: D does not move the file, so the undo lands."""

# Known issue: After a held undo is kept, restoring a deleted file by keeping another edit can revive a dropped line and lose an original one. [wrong answer, race]

from story import *

A, B, C, D, E = start()
[f] = files(f="1 2 3 4 5 6 7 8")
A.land(f.delete())
late = C.draft(undo={"op": C.decide("--keep", B.put(f, "1 bob 3 4 5 6 7 8"))})
CONTROL or D.land(read("f").move("g"))
undo = C.post(late)
CONTROL or C.decide("--keep", undo, conflict=only_conflict("name"))
scene(not tree() and "bob" in held())
C.decide("--drop")
C.decide("--keep", E.put(f, "1 2 3 4 5 6 eve 8"))
verdict([text(it) for it in tree()] == ["1 2 3 4 5 6 eve 8"])
