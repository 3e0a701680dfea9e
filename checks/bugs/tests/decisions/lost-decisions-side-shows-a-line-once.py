"""Two decisions on one conflict put B's line in different places, and one of them loses. The whole file is then rewritten.
Wrong: the loser's side shows `b` twice. Right: once. CONTROL=1: the file is not rewritten."""

from story import *

A, B, C, D = start("ABCD")
(f,) = files(f="1 2 3 4")
A.put(f, "1 2 3 a 4")
B.put(f, "1 2 3 b c 4")
late = C.draft_decision(all=True)
D.merge("b 1 2 3 a 4")
D.put("f", "b d 1 2 3 a 4")
C.post(late)
CONTROL or D.put("f", "new")
sides = [side for each in admin().conflict(only_conflict().id).contenders for side in each.sides]
verdict(all(side.text.split().count("b") < 2 for side in sides))
