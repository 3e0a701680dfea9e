# Git's line goes below the entries that are there

Area: Git

**Found by** a tester of Git. It went between two.

**Cause.** An imported edit has Git's old date, and did not name the maker of the gap above it.

**Fix.** It names that maker, by the clients' function.

**Test.** `checks/bugs/tests/git/gits-line-goes-below-the-entries-that-are-there.py`.

**Cost.** None that was measured.
