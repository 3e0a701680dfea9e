"""Keeping all of two rival decisions on a held change removes no line.

Input: a change to two files is held. One decision keeps all, and another, which keeps only the change, comes too late.
Version 0.3 has held that one, where nodes now withdraw it. Someone then keeps all of that conflict.
Right: the line that only the late decision would have removed stays, beside all the lines that it shows.
"""

from story import *

[E] = start("E", stored="keeping-all-of-rival-decisions-removes-nothing")
scene(text("g") == "1 b c 3")
E.decide("--all")
verdict(blame("g") == "1 b@B c@A 2 3" and blame("f") == "1 2 3 a@A" and not conflicts())
