# A new file follows a directory that Git moves and rewrites

Area: Git

**Found by** a tester of Git. It stayed behind.

**Cause.** Files that were moved and then deleted counted against the move.

**Fix.** A deleted file counts by its last path.

**Test.** `checks/bugs/tests/git/new-file-follows-a-directory-that-git-moves-and-rewrites.py`.

**Cost.** None that was measured.
