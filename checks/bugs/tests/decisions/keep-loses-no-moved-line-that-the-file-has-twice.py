"""A file has the line `unlock()` in two places. A moves the first of them into a stretch that B changes too. B's side is kept.
Wrong: that `unlock()` is at neither place, though A and B both had it. No conflict has it, and `left` is empty.
Right: the file is as B had it, or the keep is refused. CONTROL=1: the file's second `unlock()` is another line."""

# Known issue: UNWRITTEN keep-loses-no-moved-line-that-the-file-has-twice [lost work]

from story import *

A, B, C = start("ABC")
last = "other()" if CONTROL else "unlock()"
[f] = files(f=f"a old b c d e unlock() f g {last}")
A.put(f, f"a unlock() b c d e f g {last}")
wanted = f"a new b c d e unlock() f g {last}"
b = B.put(f, wanted)
result = C.run("decide", only_conflict().id, "--keep", b, "--at", admin().latest())
verdict(text("f") == wanted or "error" in result, result.get("left"))
