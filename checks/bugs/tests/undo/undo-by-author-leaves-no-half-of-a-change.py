"""A renames something in two files, in one change. B rewrites A's line in the second. `undo --author A` is run, with no paths.
Wrong: it succeeds, and the rename is out of one file and in the other. `undo OP` refuses just that, and concepts.md
promises "whole or not at all". Right: both files have the rename, or neither. CONTROL=1: B changes another line."""

# Known issue: If you run `undo --author`, and someone has rewritten a line of a change to several files, only part of that change is taken back. Read the result's `left`, and mend the rest by hand. [wrong answer]

from story import *

A, B, C = start("ABC")
f, g = files(f="1 old() 2", g="1 old() 2 3")
A.land(f.replace("old", "new"), g.replace("old", "new"))
B.put("g", "1 new() 2 b" if CONTROL else "1 new(b) 2 3")
said = C.run("undo", "--author", "A")
verdict(("new" in text("f")) == ("new" in text("g")), said.get("left"))
