# An import doubles a pushed entry

Area: Git

**Found by** a tester of connectors. A commit was pushed to ogv and imported from the old server. Beside a neighbour's entry, main got its entry twice.

**Cause.** An import takes equal lines that both sides have added for two, unless the tree's is Git's. It did not know that of a pushed line.

**Fix.** A line is Git's if its work names a commit that the imported history has.

**Test.** `checks/bugs/tests/git/import-of-a-pushed-commit-doubles-no-entry.py`.

**Cost.** One more read for a file in which both sides have added the same line.
