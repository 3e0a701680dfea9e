# Known issue: If you undo work in a file that has had an undo before, the new undo can be held with no rival, leave out a line that it should restore, or leave an empty file. Read the file afterwards. [wrong answer]
"""Harm: wrong answer. Promise: an undo "takes back what is left of those operations", and where one created a file it "deletes it. If
others have written in it, removes only the creator's lines" (conflicts.md).
Steps: A creates a file, and B adds a line. `undo --author A`, and then `undo --author B`.
Wrong: an empty file stays in the tree, although all who ever wrote in it are undone, and `left` does not name it.
With real commits by three agents, that befalls one touched file in fifty. Right: it is gone, or the result names it.
CONTROL=1: B is undone first.
Cause: `undo_applied` (`edit/src/undoing/undo.rs`) deletes an emptied file only if the creation is among this undo's own targets."""

from story import *

A, B, C = start("ABC")
A.land(ogv.create("f", lines("a")))
B.put("f", "a b")
said = [C.undo("--author", who)["said"] for who in ("BA" if CONTROL else "AB")]
verdict("f" not in tree() or said[-1], said)
