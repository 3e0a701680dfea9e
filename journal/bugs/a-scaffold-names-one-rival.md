# A keep of Git's side took earlier edits for later ones

Area: Git

**The problem.** Git's held edit stands on a scaffold, which names one rival for all the edits that it has met. A keep spares what is not its rival's, as work that came later.
So it left lines of the same author's earlier edits, lines that Git removes, and once a second copy of a line. Fresh seeds of `random-squashes-bring-back-nothing.py` showed it.

| A keep assumed | On a scaffold |
|---|---|
| An inserted line that no contender shows is a newcomer | Not if the scaffold met it and the rival's author wrote it, nor if Git's base has its text. A third author's new line still stays. |
| A rival that added a line of the kept side's base is a decision that placed it | It may be an undo or a move, and is then a rival like any other |
| A rival's move is taken back at both ends | Not if that brings back a line which Git removes |

**What failed.** We first named a restored line's writer as the rival, in place of the undo. That mended three of five seeds and broke two others, since the keep then took back that writer's moves.

**Result.** Seeds 1 to 48 pass. Of 523 random keeps against unrelated commits, one leaves a line that Git rewrote, as in 0.5, and has a marked script.

**Tests.** `keeping-gits-*` in [`checks/bugs/tests/git`](../../checks/bugs/tests/git).
