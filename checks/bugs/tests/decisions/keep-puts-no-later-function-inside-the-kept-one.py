"""Three agents each append a function. A lands, C puts its own above A's, and B is held and kept. All end in `Ok(())`.
Right: B's and C's functions are there whole, one after the other. CONTROL=1: C's function has no `Ok(())`."""

from functions import code, is_whole
from story import *

A, B, C, D = start("ABCD")
admin().land(ogv.create("f", code("one two")), message="Start")
f, c = read("f"), "_c" if CONTROL else "c"
A.land(f.write(code("one two a")))
C.land(read("f").write(code(f"one two {c} a")))
C.decide("--keep", B.land(f.write(code("one two b"))))
verdict(is_whole(read("f").text))
