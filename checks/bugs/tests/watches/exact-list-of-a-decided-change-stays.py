"""A held change is listed in one way at one cut, before and after it is decided.

Input: a change to `a/f` and `b/f` meets one rival in each. Conflicts in `a` are listed at a token, and again once it is decided.
Right: both lists name both rivals.
"""

from story import *

A, B, C = start("ABC")
f, g = files(**{"a/f": "1 2 3", "b/f": "1 2 3"})
A.put(f, "1 a 3")
B.put(g, "1 b 3")
C.land(f.write(lines("1 c 3")), g.write(lines("1 c 3")))
token = admin().latest()


def listed():
    return [(it.paths, [each.author for each in it.contenders]) for it in admin().at(token).conflicts("a")]


before = listed()
scene(len(before) == 1 and sorted(before[0][1]) == ["A", "B", "C"])
C.decide("--drop")
scene(not conflicts())
verdict(listed() == before, before, listed())
