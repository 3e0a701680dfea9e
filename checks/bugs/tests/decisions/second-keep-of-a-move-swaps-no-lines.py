"""A rewrites the end of a file. B moves `6 7` up and C moves them down, so both are held. D removes `4`. B is kept, and then C.
Wrong: `5` stands above `4`, as it does on no side. The result calls `4` moved.
Right: "the kept side takes its rival's place" (conflicts.md). CONTROL=1: D is kept in place of B."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2 3 4 5 6 7 8 9")
A.put(f, "1 2 3 4 5 6 7 a")
C.put(f, "1 2 3 4 5 8 9 6 7")
B.put(f, "1 2 3 6 7 4 5 8 9")
D.put(f, "1 2 3 5 6 7 8 9")
for name in "DC" if CONTROL else "BC":
    [conflict] = [it for it in conflicts() if any(side.author == name for side in it.contenders)]
    A.decide("--keep", name, conflict=conflict)
verdict(text("f") == f"1 2 3 {5 if CONTROL else '4 5'} 8 9 6 7")
