"""C drops B's held edit. That decision is undone, first with `--dry-run`.
Wrong: only the real undo lists a conflict. Right: both do."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 old 2")
A.put(f, "1 a 2")
B.put(f, "1 b 2")
decision = C.decide("--drop")
foreseen, done = E.undo(decision, "--dry-run"), E.undo(decision)
scene(done["conflicts"])
verdict(len(foreseen["conflicts"]) == len(done["conflicts"]), f"the dry run said {foreseen}")
