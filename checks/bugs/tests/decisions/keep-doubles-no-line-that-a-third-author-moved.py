"""A moves a line, and B's rewrite of its old neighbours is held. C moves that line again. B's side is kept.
Wrong: the line is in the file twice. The result says so, but concepts.md promises that a decision "never doubles a line".
Right: it is there once, or the decision is refused. CONTROL=1: C moves nothing."""

from story import *

A, B, C = start("ABC")
[f] = files(f="1 2 moved 3 4 5 6 7 8")
A.put(f, "1 2 3 4 5 moved 6 7 8")
b = B.put(f, "1 b moved c 4 5 6 7 8")
CONTROL or C.put("f", "1 2 3 4 5 6 7 8 moved")
result = C.run("decide", only_conflict().id, "--keep", b, "--at", admin().latest())
verdict(text("f").split().count("moved") == 1, result.get("left"))
