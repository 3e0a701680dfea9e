"""In one change, A moves a function from `q` into a stretch of `p`. B's stale edit of that stretch is held, and is kept.
Wrong: the function is in neither file and no conflict, though A and B both had it. Half of A's change stands, and `left` is empty.
Right: "A line that was only moved is not lost" (conflicts.md): it is in one of the files, or the keep is refused or lists it as left.
CONTROL=1: A moves it within `p`."""

# Known issue: UNWRITTEN keep-loses-no-line-moved-from-another-file [lost work]

from story import *

A, B, C = start("ABC")
rest = "2 3 4 5 6"
p, q = files(p=f"1 old {rest} {'helper body' * CONTROL} 7", q=f"a {'helper body' * (not CONTROL)} b")
A.land(p.write(lines(f"1 helper body {rest} 7")), q.write(lines("a b c")))
b = B.land(p.replace("old", "new"))
result = C.run("decide", only_conflict().id, "--keep", b, "--at", admin().latest())
verdict("helper" in text("p") + text("q") or result.get("left"), result.get("left"))
