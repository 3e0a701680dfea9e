"""A and B each raise a counter from 41 to 42, and each adds a line of their own elsewhere. `ogv resolve f=lines` runs.
Wrong: the counter is 42, the conflict is closed, and nobody is told. Right: it stays open, as it does if the counter is all that they change."""

from story import *

A, B, C, D, E = start()
[f] = files(f="count=41 1 2 3 4 5")
A.put(f, "count=42 1 2 a 3 4 5")
B.put(f, "count=42 1 2 3 4 b 5")
C.run("resolve", "f=lines", "--once")
verdict(bool(conflicts()))
