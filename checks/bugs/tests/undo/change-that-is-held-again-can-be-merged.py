# A change that moves a file is kept, and held again by an undo. Right: `--all` takes it.
# With CONTROL=1, the first decision is a drop.
from story import *

A, B, C = start("ABC")
f, g = files(f="a b c", g="g")
A.put(f, "a A c")
B.land(f.write(lines("a B c")), g.move("h"))
C.undo(C.decide("--drop" if CONTROL else "--all"))
scene(tree() == {"f": "a A@A c", "g": "g"})
result = C.run("decide", only_conflict().id, "--all", "--at", admin().latest())
verdict(tree() == {"f": "a A@A B@B c", "h": "g"}, result.get("error", "decided"))
