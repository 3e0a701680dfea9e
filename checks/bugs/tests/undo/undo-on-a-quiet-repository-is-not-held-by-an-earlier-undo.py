# Known issue: If you undo work in a file that has had an undo before, the new undo can be held with no rival, leave out a line that it should restore, or leave an empty file. Read the file afterwards. [wrong answer]
"""Harm: wrong answer. Promise: an edit is held only if its author had not seen a rival, `held` means out of the tree, and a change to
several files is "in the tree whole or not at all" (conflicts.md, commands.md).
Steps: four changes land in turn, each in `f` and in `log`. A creates `f`, B and C edit it, and D deletes it. The operator undoes C,
undoes that, and undoes C again. Then it undoes A. Nothing is concurrent, and everyone has read all that came before.
Wrong: the last undo says that it is held, as "someone else deleted" the file, yet it has changed `log`. It opens a conflict between two
of the operator's own undos, and keeping all there brings the deleted file back.
Right: it lands with no conflict. CONTROL=1: C is undone only once.
Cause: an undo takes lines back in a deleted file, and deletes it again (`undo_applied` in `edit/src/undoing/undo.rs`). Here that second
delete does not count the undo's own lines, or an earlier undo's, as seen. Read, and not traced further."""

from story import *

A, B, C, D, U = start("ABCDU")
files(log="0")
note = lambda word: read("log").append(f"{word}\n")
A.land(ogv.create("f", lines("1 2 3")), note("a"))
B.land(read("f").write(lines("2 3 x")), note("b"))
C.land(read("f").write(lines("3")), note("c"))
D.land(read("f").delete(), note("d"))
first = U.undo("--author", "C")["op"]
CONTROL or U.undo(U.undo(first, ".")["op"], ".")
scene(text("log") == "0 a b d" and not conflicts())
result = U.undo("--author", "A")
verdict(not result.get("held") and not conflicts(), "held", result.get("held"), result["said"])
