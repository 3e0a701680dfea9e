# Input: a held undo would put back A's `a`, and delete the file. It is merged by hand, with that line.
# Wrong: the line is the decider's. Right: it is A's.
from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 2 3")
A.put(f, "1 a 3")
seen = read("f")
B.land(seen.delete())
B.put(f, "1 b 3")
decision = C.merge("1 c 3")
late = C.draft(undo={"op": decision})
B.put("f", "1 d 3")
C.post(late)
D.merge(
    "1 a d 3",
    conflict=next(
        it for it in conflicts() if any(each.author == "C" and not each.in_tree for each in it.contenders)
    ),
)
verdict(blame("f") == "1 a@A d@B 3")
