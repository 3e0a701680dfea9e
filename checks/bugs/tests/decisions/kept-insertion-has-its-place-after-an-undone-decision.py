"""A removes line 1. B's removal of 2 is held, and so is C's change, which adds a line above 2 and a file. D removes 3.
B's edit is kept with `--all`, and that is undone. D is undone, B's edit is kept, and then C's change with `--all`.
Wrong: C's line is below 3. Right: it is above, as C wrote it. CONTROL=1 leaves out the first decision and its undo."""

from story import *

A, B, C, D, E = start("ABCDE")
of = lambda who: next(it for it in conflicts() if any(each.author == who and not each.in_tree for each in it.contenders))
[f] = files(f="0 1 2 3 4")
A.put(f, "0 2 3 4")
B.put(f, "0 1 3 4")
C.land(f.write(lines("0 1 c 2 3 4")), ogv.create("new", "n\n"))
removal = D.put("f", "0 2 4")
CONTROL or E.undo(E.decide("--all", conflict=of("B")))
E.undo(removal)
E.decide("--keep", "B", conflict=of("B"))
E.decide("--all", conflict=of("C"))
verdict(text("f") == "0 1 c 3 4")
