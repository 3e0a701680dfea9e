# Known issue: If you undo work in a file that has had an undo before, the new undo can be held with no rival, leave out a line that it should restore, or leave an empty file. Read the file afterwards. [wrong answer]
"""Harm: wrong answer. Promise: where an operation replaced lines, undo "restores the old ones, with their authors, unless others have
since rewritten all of the new ones" (conflicts.md).
Steps: a runaway agent A replaces `check()` with `bad()`, and `undo --author A` takes that back. B, who read the file in between, adds a
line below. B is held, and is kept, which brings `bad()` back. The operator runs `undo --author A` again. Nothing moves.
Wrong: `bad()` goes, and `check()` does not return. No author and no decision ever had the file with neither.
Right: the file has `check()`, or still `bad()` with a refusal. CONTROL=1: B lands before the first undo.
Cause: the ledger counts the keep's removal of `check()` as a vote of its own, although the keep only took the undo back
(`edit/src/undoing/ledger.rs`, `staying_out` in `restore.rs`). The result says that it "was also removed" by the decider."""

from story import *

A, B, C = start("ABC")
files(f="1 2 check() 3 4")
A.put("f", "1 2 bad() 3 4")
f = read("f")
CONTROL and B.put(f, "1 2 bad() b 3 4")
C.undo("--author", "A")
CONTROL or C.decides("--keep", B.put(f, "1 2 bad() b 3 4"))
said = C.undo("--author", "A")["said"]
verdict("check()" in text("f") or "bad()" in text("f"), said)
