"""A removes a line. B and C have each moved it, so both are held. All is kept.
Wrong: the line is there twice. Right: the decision is refused, and names the line. CONTROL=1: A has moved it too."""

from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 3 moved 4 5 6 7 8")
A.put(f, "1 2 3 4 5 6 moved 7 8" if CONTROL else "1 2 3 4 5 6 7 8")
B.put(f, "moved 1 2 3 4 5 6 7 8")
C.put(f, "1 2 3 4 5 6 7 8 moved")
before = state()
said = A.run("decide", only_conflict().id, "--all", "--at", admin().latest())
verdict(state() == before and "moved" in said.get("error", "").split(" of ")[0], said)
