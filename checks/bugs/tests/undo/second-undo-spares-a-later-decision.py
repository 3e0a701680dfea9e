"""C keeps B's side, and that is undone. D decides the conflict again, the same way. C's decision is undone a second time, as a second `--author C` would.
Wrong: D's decision is reverted and the conflict opens again. (Without D, the held edit is listed twice.) Right: nothing is left to undo."""

from story import *

A, B, C, D, E = start()
[f] = files(f="1 old 2")
A.put(f, "1 a 2")
B.put(f, "1 b 2")
decision = C.decide("--keep", "B")
D.decide("--keep", E.undo(decision)["op"])
scene(blame("f") == "1 b@B 2")
said = E.undo(decision)["said"]
verdict(blame("f") == "1 b@B 2" and not conflicts(), f"said {said[:200]!r}")
