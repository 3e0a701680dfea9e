# Needs version 0.1.
"""In a repository of version 0.1, B has two held edits, the second built on the first. C keeps A's side, A goes on writing, and the decision is undone.
Wrong: B's edits take the tree, and A's lines are pushed out of it. Right: the tree stays as it is, and B's edits are held again."""

from story import *

A, B, C, D, E = start(level_0=True)
[f] = files(f="1 old 2")
first = B.repo.sign(f.write(lines("1 b 2")), message="Edit")
second = B.repo.sign(first.applied_to(f).write(lines("1 b b2 2")), message="Edit")
for words in ["1 a 2", "1 a a2 2", "1 a a2 a3 2"]:
    A.put("f", words)
B.repo.send(first), B.repo.send(second)
decision = C.decide("--drop")
A.put("f", "1 a a2 a3 a4 2")
scene(not conflicts())
said = E.undo(decision)["said"]
verdict(text("f") == "1 a a2 a3 a4 2" and "b2" in held(), f"said {said!r}")
