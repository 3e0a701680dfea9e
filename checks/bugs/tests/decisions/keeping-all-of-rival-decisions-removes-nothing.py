"""Keeping all of two rival decisions on a held change removes no line.

Input: a change to two files is held. One decision keeps all, and another, which keeps only the change, comes too late.
Someone then keeps all of that conflict.
Right: the line that only the late decision would have removed stays, beside all the lines that it shows.
"""

from story import *

A, B, C, D = start("ABCD")
f, g = files(f="1 2 3", g="1 2 3")
B.put(g, "1 b 3")
change = A.land(f.write(lines("1 2 3 a")), g.write(lines("1 c 2 3")))
late = C.draft_decision(keep=change)
D.decide("--all")
scene(text("g") == "1 b c 3")
C.post(late)
D.decide("--all")
verdict(blame("g") == "1 b@B c@A 2 3" and blame("f") == "1 2 3 a@A" and not conflicts())
