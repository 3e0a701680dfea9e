"""A removes a line of a list. B, C and D have read the list before that, and each adds an entry above that line, in turn.
Wrong: a later entry stands above an earlier one. Right: "Entries whose authors had not seen each other's stand in the order in
which they were signed" (conflicts.md). CONTROL=1: A removes another line."""

from story import *

A, B, C, D = start("ABCD")
_, f = files(**{".ogvrules": "f=all", "f": "top first last other more end"})
A.put(f, "top first last other end" if CONTROL else "top first other more end")
for who in (B, C, D):
    who.land(f.replace("last\n", f"{who.name}\nlast\n"))
verdict("first B C D" in text("f"))
