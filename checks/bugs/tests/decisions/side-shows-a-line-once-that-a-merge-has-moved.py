"""Two edits are held against A's. A merge by hand of one brings `2` back in another place. The whole file is then rewritten.
Wrong: the sides of the other conflict show `2` twice. Right: once. CONTROL=1: the merge leaves `2` out."""

from story import *

A, B, C, D = start("ABCD")
f, g = files(f="1 2 3 4 5", g="g")
A.put(f, "1 a 4 5")
B.put(f, "1 2 3 b 5")
first = only_conflict()
C.land(f.write(lines("1 c 2 3 4 5")), g.write("c\n"))
D.merge("1 4 5" if CONTROL else "1 4 2 5", conflict=first)
D.put("f", "new")
sides = [side for each in admin().conflict(only_conflict().id).contenders for side in each.sides]
verdict(all(text.split().count("2") < 2 for side in sides for text in (side.base, side.text)))
