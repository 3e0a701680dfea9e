# The author of a merged delete has its conflict

Area: Watches and history

**Found by** reading [the fix for merged lines](author-of-a-merged-branch-hears-of-a-removal.md).

**Cause.** Only credits said whose work a merge has, and a removal, a move or a delete writes no line to credit.

**Fix.** Every view notes which tracks a work changes without writing a line. When a merge names that work, its edits of those tracks count for the work's author too, unless the branch has given the edit up. A label on the merge's parts would have been the submitter's word, and would have missed stored merges.

**Test.** `checks/bugs/tests/watches/author-of-a-merged-delete-has-its-conflict.py`.

**Cost.** A row in each view for each such work, and for each such edit of a merge. Views are rebuilt. A client reads a merge's works to tell of it.
