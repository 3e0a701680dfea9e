"""Input: A deletes line 3. B, unsynced, lands a change to f and g that adds x and y, and is held. B lands again, changing line 4 beside x.
The first is kept with --all. Then `ogv resolve f=words --once` merges the second. (PY=1: Python's `merge=True`.)
Wrong: x and y are in the file twice, and the conflict is closed.
Right: each is there once. CONTROL=1 closes the second conflict with --all."""

from story import *

A, B, C = start("ABC")
f, g = files(f="1 2 3 4 5", g="g")
A.land(f.write(lines("1 2 4 5")), g.write(lines("ga")))
B.repo.latest()
first = B.repo.sign(f.write(lines("1 2 3 4 x y 5")), g.write(lines("gb")), message="One")
scene(B.repo.send(first).held)
scene(B.repo.land(first.applied_to(f).write(lines("1 2 3 four x y 5")), message="Two").held)
C.decide("--all", conflict=only_conflict("held_change"))
scene(text("f") == "1 2 4 x y 5" and len(conflicts()) == 1)
if os.environ.get("CONTROL"):
    C.decide("--all")
elif os.environ.get("PY"):
    C.repo.decide(only_conflict(), merge=True)
else:
    print(C.run("resolve", "f=words", "--once"))
verdict(text("f").split().count("x") == 1)
