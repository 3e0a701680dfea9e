"""Two undos both bring `x` back, and both come late and are held. Each is kept by a decision. The first decision is undone.
Wrong: `x` leaves the tree. Right: it stays, as the second decision wants it too."""

from story import *

A, B, C, D, E = start()
files(f="1 x 2")
remover = A.put("f", "1 2")
late = [(who, who.draft(undo={"op": remover})) for who in (B, C)]
A.put("f", "1 a 2")
decisions = []
for who, draft in late:
    who.post(draft)
    decisions.append(D.decide("--all"))
scene(text("f").split().count("x") == 1 and not conflicts())
said = E.undo(decisions[0])["said"]
verdict("x" in text("f").split(), f"said {said!r}")
