"""B's held change edits `f` and creates `new`. C keeps it, and undoes that. D keeps it again. All of C's work is then undone, by author.
Wrong: a second `new` waits in a `path_taken` conflict with the first, though C's two operations had cancelled out.
Right: D's decision stands, and no conflict is open. CONTROL=1: C is not undone."""

# Known issue: `undo --author` on someone who kept a new file and undid that opens a needless `path_taken` conflict if another person has since kept it. [wrong answer]

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1")
A.put(f, "a")
b = B.land(f.write("b\n"), ogv.create("new", "b\n"))
C.undo(C.decide("--keep", b))
D.decide("--all")
CONTROL or D.run("undo", "--author", "C")
verdict(text("new") == "b" and not conflicts())
