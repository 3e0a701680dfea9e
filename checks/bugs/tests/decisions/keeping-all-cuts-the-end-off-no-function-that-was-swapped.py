"""A swaps two functions, which a diff takes for two renames. B deletes one of them, and is held. All is kept.
Right: the file has only whole functions, or the decision is refused. CONTROL=1: the two end differently."""

from functions import code, is_whole
from story import *

A, B, C, D = start("ABCD")
one = "_one" if CONTROL else "one"
admin().land(ogv.create("f", code(f"{one} two _three")), message="Start")
f = read("f")
A.land(f.write(code(f"two {one} _three")))
B.land(f.write(code(f"{one} _three")))
conflicts() and D.decides("--all")
verdict(is_whole(read("f").text))
