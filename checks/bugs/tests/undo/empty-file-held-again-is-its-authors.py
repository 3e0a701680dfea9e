# Input: A and B create one path, and B's file is empty. It is dropped, and C undoes that. CONTROL=1: B's file has a line.
# Wrong: the held side is C's. Right: it is B's.
from story import *

A, B, C = start("ABC")
files(f="1")
late = B.repo.sign(ogv.create("new", lines("b" if CONTROL else "")), message="Add")
A.land(ogv.create("new", lines("a")))
B.repo.send(late)
C.undo(C.decide("--drop"))
[side] = [it for it in only_conflict().contenders if not it.in_tree]
verdict(side.author == "B", side.author)
