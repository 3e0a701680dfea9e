"""In a repository of version 0.1, B has two held edits, the second built on the first. C keeps A's side, A goes on writing, and the decision is undone.
Wrong: B's edits take the tree, and A's lines are pushed out of it. Right: the tree stays as it is, and B's edits are held again."""

from story import *

A, B, C, D, E = start(stored="undo-of-a-drop-spares-the-winner")
decision = "f68747a7328a"
scene(not conflicts())
said = E.undo(decision)["said"]
verdict(text("f") == "1 a a2 a3 a4 2" and "b2" in held(), f"said {said!r}")
