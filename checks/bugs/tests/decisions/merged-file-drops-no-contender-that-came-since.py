"""C reads a conflict of A's and B's through Python, and merges it in a file. Meanwhile it is dropped, and E's edit is held against A's,
in a conflict with the same id. C runs `ogv decide ID --file`.
Wrong: E's line, which C never saw, is dropped. Right: it is refused, or E's edit stays open ("A contender that arrives after you
looked stays open", conflicts.md). CONTROL=1: C had read it with `ogv conflicts`."""

# Known issue: After reading a conflict through Python, `ogv decide --file` can drop a competing edit that arrived since and that you never saw. [lost work, race]

from story import *

A, B, C, E = start("ABCE")
[f] = files(f="1 old 2")
A.put(f, "1 a 2"), B.put(f, "1 b 2")
C.repo.latest()
[seen] = C.repo.conflicts()
CONTROL and C.run("conflicts")
put("merged", lines("1 a b 2"))
B.decide("--drop")
E.put(f, "1 e 2")
result = C.run("decide", seen.id, "--file", ROOT / "merged")
verdict("e" in text("f").split() + held(), result.get("error", "decided"))
