"""Input: one node, and no fault. B's change adds a call to `f` and creates `lib`, which has the function. It is held, C keeps it, and
undoes that. Then two people bring it back at once: D keeps it again, and C undoes the undo, which is held. That is dropped.
D then undoes the second keep.
Right: the undo of a decision takes it back and opens its conflict again, or is refused if it would leave half of a change
(conflicts). So the call and `lib` both go, or both stay.
Wrong: `lib` is deleted, and the call "stays, as it is also there for another reason". That reason is the undo which never landed.
Cause: `keep_the_tree` has the drop count on the lines that the held undo would have brought, so `restore` spares them. Nothing spares
the new file, and `splits` does not take a spared line for half of a change.
CONTROL=1: C does not post the second undo.
"""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2")
A.put(f, "1 a 2")
B.land(f.write(lines("1 call 2")), ogv.create("lib", "function\n"))
late = C.draft(undo={"op": C.undo(C.decide("--all"))["op"]})
kept = D.decide("--all")
if not CONTROL:
    C.post(late)
    D.decide("--drop")
scene("call" in text("f") and "lib" in tree())
said = D.undo(kept)["said"]
verdict(("call" in text("f")) == ("lib" in tree()), "said:", said)
