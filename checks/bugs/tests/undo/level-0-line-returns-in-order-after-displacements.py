# Input: at level 0, A put `a b` above `x`, rewrote `a` as `c`, and undid the first. A delete of `x` was a rival, and a decision to keep all came late.
#   All was kept again. Now the delete is undone.
# Wrong: `x` comes back above `c`. Right: below it, where it has always been, or the result says that it stays out.
from story import *

[A] = start("A", stored="line-returns-in-order-after-displacements")
delete = "c49de3b226e3"
scene(text("f") == "1 c 3 4 end")
undone = A.undo(delete)
got = text("f").split()
verdict(got.index("c") < got.index("x") if "x" in got else undone.get("left"), undone["said"])
