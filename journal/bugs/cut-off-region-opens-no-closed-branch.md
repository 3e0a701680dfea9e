# A cut-off region opens a closed branch again

Area: Branches and review

**Found by** a reader of the fix for late work. This is still open.

**Cause.** With `regional` placement, both sides of a partition take writes, and neither can know of the other's.

**Fix.** None keeps every promise. To refuse work or closes while a region is cut off gives up what that placement is for. To count such work as closed would drop an acknowledged edit unseen, and change the trees of stored tags. As it is, nothing is lost, and a second close ends it.

The rule could be kept to work that has a count in its nonce, which spares stored tags. That was not built: a close would then give up work that its signer had not seen, and that a limited key has no right to end, and no notice could tell its author.

**Test.** `checks/bugs/tests/branches/cut-off-region-opens-no-closed-branch.py`.

**Cost.** None.
