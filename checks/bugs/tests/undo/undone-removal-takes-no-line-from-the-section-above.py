"""A removes the section `[db]`, which ends in `tls=on`. B adds `tls=on` at the end of `[web]`, just above. A is undone.
Wrong: `[db]` comes back above B's line, and takes it for its own. `[web]` has no `tls=on`, and nothing is said.
Right: the file has both lines, or the result names the place. `CONTROL=1`: B adds `gzip=on`."""

from story import *

A, B, C = start("ABC")
files(f="[web] port=1 [db] port=2 tls=on [log]")
removal, added = A.put("f", "[web] port=1 [log]"), "gzip=on" if CONTROL else "tls=on"
B.put("f", f"[web] port=1 {added} [log]")
said = C.undo(removal)["said"]
verdict(text("f").count("=on") == 2 or said, f"said {said!r}")
