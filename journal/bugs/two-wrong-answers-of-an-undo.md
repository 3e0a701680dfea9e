# Two wrong answers of an undo

Area: Undo

**Found by** testers of undo and of the queue. (1) It named whoever had merged a branch as the one who changed a line. (2) Refused for a protected path, an undo by author hinted at a command that hinted back.

**Cause.** (1) It named the signer of the edit, and not the credit that a merge carries. (2) The hint was that of any write to such a path.

**Fix.** It names the writer of the line that stands there. The hint lists the merges, to undo on a branch.

**Test.** In `undo/`: `undo-names-the-author-who-has-changed-a-line-since.py` and `hint-of-a-refused-undo-by-author-leads-to-an-undo.py`.

**Cost.** Two more calls for an undo by author or label that meets merged work.

A third is still open: an empty file stays when its last writer is undone after its creator. To delete it failed two older scripts, as the file may have been emptied on purpose, and a redo of its creation then cannot bring it back.
