# A merge doubles an entry whose commit came to main another way

Area: Git

**Found by** a tester of pushes. A commit with a list's entry was imported while its push was open. Another was pushed to two branches, on two sides of a partition. Each entry ended in the list twice.

**Cause.** Only the push looked for its commits elsewhere.

**Fix.** The gate looks too, for a push with entries. It refuses one whose commit is imported, merged under another name, or open on a branch whose name sorts first. The last keeps two out of one batch.

**Test.** `checks/bugs/tests/git/merge-doubles-no-entry-of-an-imported-commit.py` and `checks/bugs/tests/git/pushes-to-two-branches-in-a-partition-double-no-entry.py`.

**Cost.** Three queries of the log's index for each of such a push's tip and oldest commits, at each judgement of its branch.
