"""Input: A edits `f`, and B edits `g` and creates `h`. C's stale change edits `f`, deletes `g` and creates `h`.
Right: Python's list has the same contenders and paths as the conflict has when it is read by its id. CONTROL=1: A edits nothing.
"""

from story import *

A, B, C = start("ABC")
f, g = files(f="1", g="1")
stale = C.repo.sign(f.write("c\n"), g.delete(), ogv.create("h", "c\n"), message="Stale")
CONTROL or A.put(f, "a")
B.put(g, "b")
B.land(ogv.create("h", "b\n"))
scene(C.repo.send(stale).held)
listed = only_conflict("held_change")
got = [([it.op for it in each.contenders], each.paths) for each in (listed, admin().conflict(listed.id))]
verdict(got[0] == got[1], got)
