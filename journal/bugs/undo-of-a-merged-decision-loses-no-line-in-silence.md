# Undoing a merged decision took the kept lines out in silence

Area: Branches and review

**Found by** a tester of the record. The result named nobody.

**Cause.** The edits that the decision had settled are stuck again without it, but a merged branch has no conflicts, and only the trees were compared.

**Fix.** The undo is refused, and its hint names the undo of the kept work and that of the merge. No conflict can open, as main cannot hold a branch's edit: reduction reports a waiting copy under its author only if the original is on the same track.

**First try.** The result named the authors under `dropped`, and the lines went. A refusal was thought to leave no way on, since the undo of a kept work may ask for that of the decision first. But the undo of the merge is always there, and so is an edit by hand.

**Test.** `branches/undo-of-a-merged-decision-loses-no-line-in-silence.py`, `branches/undo-of-a-merged-decision-opens-its-conflict.py`.

**Cost.** None.
