# Undoing a merged decision took the kept lines out in silence

Area: Branches and review

**Found by** a tester of the record. The result named nobody.

**Cause.** The edits that the decision had settled are stuck again without it, but a merged branch has no conflicts, and only the trees were compared.

**Fix.** The result names their authors under `dropped`, and their works under `left`. No conflict opens, as main cannot hold a branch's edit: reduction reports a waiting copy under its author only if the original is on the same track. `undo-of-a-merged-decision-opens-its-conflict.py` shows that. A refusal would leave no way on, since the undo of a kept work may ask for that of the decision first.

**Test.** `branches/undo-of-a-merged-decision-loses-no-line-in-silence.py`.

**Cost.** None.
