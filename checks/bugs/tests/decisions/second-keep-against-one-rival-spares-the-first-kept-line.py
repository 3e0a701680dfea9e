"""A removes the lines 1 and 2. B and C have not seen that: B adds `b` above 1, and C adds `c` below 2, so each is held in
a conflict of its own. All of B's conflict is kept, and then C's side.
Wrong: `b` is gone. Right: it stays, as do the lines "of another edit that has been kept against the same rival".
`CONTROL=1`: only B's side is kept in the first conflict, so that A's removal no longer stands."""

# Known issue: UNWRITTEN second-keep-against-one-rival-spares-the-first-kept-line [lost work]

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="0 1 2 3")
A.put(f, "0 3")
B.put(f, "0 b 1 2 3")
C.put(f, "0 1 2 c 3")
first = next(it for it in conflicts() if "B" in [each.author for each in it.contenders])
D.decide(*(["--keep", "B"] if CONTROL else ["--all"]), conflict=first)
scene("b" in text("f").split())
D.decide("--keep", "C")
verdict(text("f") == "0 b 1 2 c 3")
