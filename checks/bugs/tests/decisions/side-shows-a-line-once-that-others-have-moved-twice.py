"""B reads a file. A moves a line down, C rewrites its neighbour, and C moves the line up. B adds a line above it, and is held.
Right: B's side and its base show the line once. CONTROL=1: C does not move it."""

# Known issue: If others move a line twice beside your held edit, its side can show that line twice. A keep that would double it is refused: give the merged file. [wrong answer]

from story import *

A, B, C = start("ABC")
[f] = files(f="0 1 2 3 audit() 4 5 6")
A.put("f", "0 1 2 3 4 audit() 5 6")
C.put("f", "0 1 2 3 c audit() 5 6")
CONTROL or C.put("f", "0 1 2 audit() 3 c 5 6")
B.put(f, "0 1 2 3 b audit() 4 5 6")
sides = [it for each in only_conflict().contenders for it in each.sides]
verdict(all(lines.split().count("audit()") <= 1 for it in sides for lines in (it.base, it.text)))
