# An edit that raced a merge followed a move that it knew of

Area: Branches and review

**Found by** a tester of the gate. A new `api/v2` ended at `legacy/v2`.

**Cause.** It passed the note by its id on the branch, and the node did not send the merge that maps this to main's.

**Fix.** The node also sends the merges whose notes an open work passes. [Old work](../rules-of-old-work.md) keeps its rules, so no tag changes.

**Test.** `branches/edit-that-races-a-merge-keeps-its-path.py`.

**Cost.** Views are rebuilt. While a branch has work that passes a note, a read of it passes over its name's past.
