# A mirror keeps line authors after a restart

Area: Git

**Found by** a tester of the Git connector. A mirror that was 600 quick edits behind gave all their lines to the exporter.

**Cause.** A rush was one commit.

**Fix.** Each author of a rush gets one commit, with their messages, for the files that only they have changed, and for their new lines in the others. That takes no read of the past. A last commit has the rest, names everyone and carries the token.

**What was weighed.** A higher limit for a first round only moves the fault, and a commit for each change cannot keep up with a rush that lasts.

**Test.** `checks/bugs/tests/git/mirror-keeps-line-authors-after-a-restart.py` and `mirror-keeps-the-authors-of-a-shared-file-in-a-rush.py`.

**Cost.** Up to 500 more commits and 16 MiB more text in a round. Shared files beyond that still go to the exporter, and so do those that have moved, and a rush of over 500 authors or 2,000 files.
