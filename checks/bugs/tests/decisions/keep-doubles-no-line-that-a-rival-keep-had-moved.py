"""A removes `3`. B's stale edit moves `1` below it, and is kept. D's stale edit of `2`, beside the old place of `1`, is held
against that keep, and is kept too. Nothing is undone.
Wrong: `1` is in the file twice. Right: once, as a rival's move "is taken back at both ends" (conflicts.md).
CONTROL=1: B makes the same file by a plain edit."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2 3 4")
A.put(f, "1 2 4")
seen = read("f")
b = CONTROL or B.put(f, "2 3 1 4")
A.put("f", "1 2 a 4")
B.put("f", "2 a 3 1 4") if CONTROL else C.decide("--keep", b)
scene(text("f") == "2 a 3 1 4")
d = D.put(seen, "1 d 4")
result = C.run("decide", only_conflict().id, "--keep", d, "--at", admin().latest())
verdict("error" not in result and text("f").split().count("1") == 1, result.get("left"))
