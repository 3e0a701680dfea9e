# A mirror loses the authors of a file that makes way in a rush

Area: Git

**Found by** a tester of the fix that gives each author of a rush their lines in shared files. That fix caused it. `git blame` gave a moved file's lines to the exporter.

**Cause.** An author's commit wrote a new file over one that moves away only in the last commit.

**Fix.** Files that trade paths all stay in the last commit.

**Test.** `checks/bugs/tests/git/mirror-keeps-the-authors-of-a-file-that-makes-way-in-a-rush.py`.

**Cost.** The lines of such a new file are the exporter's, as they were before.
