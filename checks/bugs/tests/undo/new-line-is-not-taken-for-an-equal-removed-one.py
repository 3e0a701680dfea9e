"""A removes the section `[db]`, which ends in `tls=on`. B adds `tls=on` at the end of `[web]`, just above. A is undone.
Wrong: `[db]` takes B's line for its own, so `[web]` has none.
Right: the file has both. B may have meant to type the line back, so the result names it. CONTROL=1: B adds `gzip=on`."""

from story import *

A, B, C = start("ABC")
files(f="[web] port=1 [db] port=2 tls=on [log]")
removal, added = A.put("f", "[web] port=1 [log]"), "gzip=on" if CONTROL else "tls=on"
B.put("f", f"[web] port=1 {added} [log]")
said = C.undo(removal)["said"]
verdict(text("f").count("=on") == 2 and ('"tls=on"' in said) != bool(CONTROL), said)
