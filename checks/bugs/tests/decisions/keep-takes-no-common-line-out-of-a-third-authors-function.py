"""Three agents each append a function. A lands, C puts its own above A's, and B is held and kept. B's and C's end in `Ok(())`.
Right: C's function stays whole, with its own `Ok(())`. CONTROL=1: B's function has none."""

from functions import code
from story import *

A, B, C, D = start("ABCD")
admin().land(ogv.create("f", code("one two")), message="Start")
f = read("f")
A.land(f.write(code("one two _a")))
C.land(read("f").write(code("one two c _a")))
C.decide("--keep", B.land(f.write(code("one two _b" if CONTROL else "one two b"))))
own = [it.text.strip() for it in admin().blame("f") if it.author == "C"]
verdict("Ok(())" in own, "C's lines:", own)
