# A mirror keeps a filtered file that moves

Area: Git

**Found by** a tester of clients. The file left the branch.

**Cause.** Its last good version was sought at its new path.

**Fix.** It is taken from the old one.

**Test.** `checks/bugs/tests/git/mirror-keeps-a-filtered-file-that-moves.py`.

**Cost.** None that was measured.
