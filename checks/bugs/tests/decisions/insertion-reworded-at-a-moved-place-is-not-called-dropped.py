"""A moves a block. B's new line in it is held. C merges by hand, and puts it between the same lines at their new place, in other words.
Wrong: B's `wait` says that the edit was dropped. Right: it was merged. It is dropped if C adds a line somewhere else.
CONTROL=1: C keeps B's words."""

# Known issue: If a merge by hand puts a held insertion in other words where its block has moved, its author is told that it was dropped. [wrong answer]

from story import *

A, B, C = start("ABC")
got = {}
for above in ("four", "five"):
    [f] = files(**{above: "1 2 3 four five six 7 8 9 10 11 12"})
    A.put(f, "1 2 3 7 8 9 10 11 12 four five six")
    landed = B.repo.land(f.replace("four\n", "four\nb\n"), message="Add")
    C.merge(text(above).replace(above, f"{above} {'b' if CONTROL else 'merged'}"))
    B.repo.latest()
    got[above] = B.repo.wait(landed, timeout=60).held
verdict(not got["four"] and (CONTROL or got["five"]), got)
