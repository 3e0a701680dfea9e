# Needs version 0.1.
# Input: C merges B's held edit by hand, and undoes that. D's late decision keeps the edit, and displaces both. All that is open is then kept.
# Wrong: `b` is neither in the tree nor held. CONTROL=1: the lost merge and its undo are dropped.
from story import *

A, B, C, D = start("ABCD", level_0=True)
# The undo and the late decision are equally deep, so their ids say which wins.
for path in map("f{}".format, range(40)):
    [f] = files(**{path: "1 2 3 4 5 6"})
    A.put(f, "1 a 3 4 5 6")
    B.put(f, "1 b 3 4 5 6")
    merge = C.draft_decision(text=lines("1 b c 3 4 5 6"))
    for word in "xyz":
        A.put(path, f"1 a 3 4 5 {word}")
    late = D.draft_decision(all=True)
    C.undo(C.post(merge))
    D.post(late)
    if "b" in text(path).split():
        break
    while conflicts():
        D.decide("--drop", conflict=conflicts()[0])
scene("b" in text(path).split() and len(conflicts()) == 2)
for conflict in sorted(conflicts(), key=lambda it: len(it.contenders)):
    D.decide("--drop" if CONTROL else "--all", conflict=conflict)
verdict("b" in text(path).split() + held(), text(path))
