# A mirror credits a merged branch to its author

Area: Git

**Found by** a tester of users' reports. `git blame` named the queue.

**Cause.** The writer of the lines was sought only for a decision.

**Fix.** A decision or a merge gets a commit for each main writer of its files.

**Test.** `checks/bugs/tests/git/mirror-credits-a-merged-branch-to-its-author.py`.

**Cost.** The mirror reads each file of a merge with its authors.
