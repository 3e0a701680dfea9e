"""A adds a function below the first of three. B deletes the first, and is held and kept. So is C, who deletes the second. Nothing moves.
Right: the file has only whole functions. CONTROL=1: the first function has no `Ok(())`."""

from functions import code, is_whole
from story import *

A, B, C, D = start("ABCD")
one = "_one" if CONTROL else "one"
admin().land(ogv.create("f", code(f"{one} two _three")), message="Start")
f = read("f")
A.land(f.write(code(f"{one} a two _three")))
scene(D.decide("--keep", B.land(f.write(code("two _three")))) and read("f").text == code("two _three"))
D.decide("--keep", C.land(f.write(code(f"{one} _three"))))
verdict(is_whole(read("f").text))
