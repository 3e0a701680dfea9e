"""A removes the section `[db]`, which ends in `tls=on`. B adds `tls=on` at the end of `[web]`, just above. A is undone.
Wrong: `[db]` takes B's line for its own, so `[web]` has none. The result names that line.
Right: the file has both. CONTROL=1: B adds `gzip=on`."""

# Known issue: An undo takes an equal new line in a removed block's place for one typed back. It says so, and you must add the second. [wrong answer]

from story import *

A, B, C = start("ABC")
files(f="[web] port=1 [db] port=2 tls=on [log]")
removal, added = A.put("f", "[web] port=1 [log]"), "gzip=on" if CONTROL else "tls=on"
B.put("f", f"[web] port=1 {added} [log]")
C.undo(removal)
verdict(text("f").count("=on") == 2)
