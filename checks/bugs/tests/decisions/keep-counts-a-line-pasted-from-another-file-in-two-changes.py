"""A cuts a line from `g`, and pastes it into `f` in a second change. B's stale insertion at that place is kept.
Wrong: the line is in neither file. Right: it is there once, or the keep is refused. CONTROL=1: A does both in one change."""

from story import *

A, B, C = start("ABC")
f, g = files(f="0 1 2", g="5 x 6")
cut, paste = g.write(lines("5 6")), f.write(lines("0 x 1 2"))
for change in [[cut, paste]] if CONTROL else [[cut], [paste]]:
    A.land(*change)
C.decides("--keep", B.put(f, "0 b 1 2"))
verdict(f"{text('f')} {text('g')}".split().count("x") == 1)
