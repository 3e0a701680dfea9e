"""Input: A and B each add a line at the top of a file with a byte-order mark, and C keeps all.
Right: B's line is still B's.
"""

from story import *

A, B, C = start("ABC")
[f] = files(f="\ufeff1 2")
A.put(f, "\ufeffa 1 2")
B.put(f, "\ufeffb 1 2")
C.decide("--all")
scene(text("f") == "\ufeffa b 1 2")
verdict("b@B" in blame("f").split())
