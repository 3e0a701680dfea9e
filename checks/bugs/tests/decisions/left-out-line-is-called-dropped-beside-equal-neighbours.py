"""A adds a line to each of two functions, between equal lines. B's line for the first is held. C merges by hand: C leaves B's
line out, and rewords A's in the second function. Nothing has moved.
Wrong: B's `wait` says that the edit has landed. Right: it was dropped. CONTROL=1: the second function has other lines."""

from story import *

A, B, C = start("ABC")
second = "open" if CONTROL else "lock"
[f] = files(f=f"first lock return 1 2 3 second {second} return")
A.put(f, f"first lock a1 return 1 2 3 second {second} a2 return")
landed = B.repo.land(f.replace("first\nlock\n", "first\nlock\nb\n"), message="Add")
scene(landed.held)
C.merge(text("f").replace("a2", "c"))
B.repo.latest()
outcome = B.repo.wait(landed, timeout=60)
verdict(outcome.held, f"held: {outcome.held}")
