"""A cuts a line from `g`, and pastes it into `f` in a second change. B's stale insertion at that place is kept.
Wrong: the line is in neither file. Right: it is there once, or the keep is refused. CONTROL=1: A does both in one change."""

# Known issue: If a line was cut from one file in one change and pasted into another in a second, keeping a held edit against the paste removes it. The result counts it under `removed` as the paster's: undo the keep, and give the merged file. Likewise, a keep against the cut brings the line back in its old file. Move lines between files in one change. [lost work]

from story import *

A, B, C = start("ABC")
f, g = files(f="0 1 2", g="5 x 6")
cut, paste = g.write(lines("5 6")), f.write(lines("0 x 1 2"))
for change in [[cut, paste]] if CONTROL else [[cut], [paste]]:
    A.land(*change)
C.decides("--keep", B.put(f, "0 b 1 2"))
verdict(f"{text('f')} {text('g')}".split().count("x") == 1)
