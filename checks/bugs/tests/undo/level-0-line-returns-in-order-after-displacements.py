# Known issue: At level 0, after a late decision has displaced an undo and both have been kept, another undo can put a line on the wrong side of a neighbour. Move it by hand. [wrong answer]
# Needs version 0.1.
# Input: A puts `a b` above `x`, rewrites `a` as `c`, and undoes the first. A delete of `x` is a rival, and a decision to keep all comes late.
#   All is kept again, and the delete is undone. CONTROL=1 leaves out the late decision.
# Wrong: `x` comes back above `c`. Right: below it, where it has always been, or the result says that it stays out.
from story import *

[A] = start("A", level_0=True)
[first] = files(f="1 x 2 3 4")
A.put(first, "1 x 2 3 4 end")
longer = read("f")
insert = A.put(first, "1 a b x 2 3 4")
rewrite = A.repo.sign(read("f").write(lines("1 c b x 2 3 4 end")), message="Edit")
delete = A.put(longer, "1 3 4 end")
late = A.draft_decision(all=True)
A.repo.send(rewrite)
A.undo(insert)
scene(text("f") == "1 c x 2 3 4 end")
CONTROL or A.post(late)
A.decide("--all")
scene(text("f") == "1 c 3 4 end")
said = A.undo(delete)["said"]
got = text("f").split()
verdict(got.index("c") < got.index("x") if "x" in got else said, said)
