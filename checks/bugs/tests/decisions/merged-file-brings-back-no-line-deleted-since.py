"""C reads a conflict through Python, and merges it in a file. Meanwhile D deletes one of the contested lines, `secret`.
C runs `ogv decide ID --file`.
Wrong: `secret` is back, so D's landed work is undone by someone who never saw it, and nothing is said.
Right: the decision is refused, or `secret` stays out (conflicts.md, rule 1). CONTROL=1: C had read it with `ogv conflicts`."""

# Known issue: After reading a conflict through Python, `ogv decide --file` can silently restore a line that someone deleted in the meantime. [lost work, race]

from story import *

A, B, C, D = start("ABCD")
[f] = files(f="1 old 2")
A.put(f, "1 a secret 2"), B.put(f, "1 b 2")
C.repo.latest()
[seen] = C.repo.conflicts()
CONTROL and C.run("conflicts")
put("merged", lines("1 a secret b 2"))
D.put("f", "1 a 2")
result = C.run("decide", seen.id, "--file", ROOT / "merged")
verdict("secret" not in text("f"), result.get("error") or result["left"])
