"""A moves a line, and B's edit beside its first place is held. 2,200 edits land elsewhere in the file, and D moves the line on to another.
B is kept. Right: the line is in one file, or the keep is refused. CONTROL=1: 100 edits."""

from story import *

A, B, C, D = start("ABCD")
f, g = files(f="1 2 3 4 audit() 7 8 count=0", g="5 6")
A.put(f, "1 audit() 2 3 4 7 8 count=0")
kept = B.put(f, "1 2 3 4 audit() b 7 8 count=0")
D.repo.latest()
for n in range(100 if CONTROL else 2200):
    D.repo.land(D.repo.read("f").replace(f"count={n}\n", f"count={n + 1}\n"), message="Count")
D.land(read("f").replace("audit()\n", ""), g.append("audit()\n"))
C.decides("--keep", kept)
verdict(f"{text('f')} {text('g')}".count("audit()") == 1)
