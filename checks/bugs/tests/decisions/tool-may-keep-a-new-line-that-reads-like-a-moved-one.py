"""A moves `flush` down in `f`. B adds a line at that new place, and a `flush` of its own to `g`. A union tool merges them rightly.
Wrong: it is refused, for having "the moved line twice". Right: it is recorded. `CONTROL=1`: B adds `close` to `g`."""

from story import *

A, B, C = start("ABC")
[f], added = files(f="f flush q r 2 3 4 g 5"), "close" if CONTROL else "flush"
A.put(f, "f q r flush 2 3 4 g 5"), B.put(f, f"f flush q r b 2 3 4 g 5 {added}")
result = C.run(
    "decide", only_conflict().id, "--tool", 'git merge-file -p --union "$OURS" "$BASE" "$THEIRS" >"$MERGED"'
)
verdict(text("f") == f"f q r flush b 2 3 4 g 5 {added}", result.get("error"))
