"""Input: B's block `p q r` is held. From that file, B's key makes one edit that turns q into BAD, and later another that deletes q. The later one is kept.
Wrong: its side shows `p r`, but the file gets `p BAD r`, and nothing is said.
Right: `p r`. CONTROL=1: the first of the two edits is C's."""

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2 3")
A.put(f, "1 a 3")
first = B.repo.sign(f.write(lines("1 p q r 3")), message="Block")
scene(B.repo.send(first).held)
(C if os.environ.get("CONTROL") else B).put(first.applied_to(f), "1 p BAD r 3")
last = B.put(first.applied_to(f), "1 p r 3")
[side] = next(each.sides for each in only_conflict().contenders if each.op == last)
scene(side.text == "p\nr\n")
D.decide("--keep", last)
verdict(text("f") == "1 p r 3")
