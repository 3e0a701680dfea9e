"""A deletes three imports. B needs one, and types it back there. A is undone.
Wrong: that import is in the file twice, and nothing is said.
Right: it is there once, as lines return "unless someone has typed the same text there" (conflicts.md), or the result names it.
CONTROL=1: B types all three back."""

# Known issue: Undoing a deletion of several lines silently duplicates one of them if someone had already typed just that one back. [wrong answer]

from story import *

A, B, C = start("ABC")
files(f="top import-json import-os import-sys end")
a = A.put("f", "top end")
B.put("f", "top import-json import-os import-sys end" if CONTROL else "top import-os end")
said = C.undo(a)["said"]
verdict(text("f").split().count("import-os") == 1 or said, f"said {said!r}")
