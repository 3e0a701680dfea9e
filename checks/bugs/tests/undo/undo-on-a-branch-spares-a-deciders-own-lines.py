"""On a branch, B's edit clashes with main's. C merges the file by hand, and also mends a line far from the clash. B's edit is undone.
Wrong: C's `mended` is gone, and the result names nothing as dropped or left.
Right: it stays, or the undo is refused or names it. `CONTROL=1`: C mends that line in a change of its own."""

from story import *

A, B, C = start("ABC")
files(f="1 2 3 4 5 6")
B.repo.latest(), B.repo.start_branch("work")
bs, cs = B.repo.on("work"), C.repo.on("work")
work = bs.land(bs.read("f").write(lines("1 b 3 4 5 6")), message="Edit").op
A.put("f", "1 a 3 4 5 6"), cs.latest()
cs.decide(cs.conflicts()[0], content=lines("1 a b 3 4 5 6" if CONTROL else "1 a b 3 4 mended 6"))
CONTROL and cs.land(cs.read("f").replace("5", "mended"), message="Mend")
result = B.undo(work, "--branch", "work")
cs.latest()
now = cs.read("f").text.split()
verdict("mended" in now or result["said"] or result.get("dropped"), now, result)
