# An import after a decided clash

Area: Git

Found by a tester of clients. Once a clash had been decided, each later commit at that place repeated all of Git's earlier lines.

**Cause.** No past view has Git's lines without people's beside them, so the import offered Git's whole version.

**Fix.** It offers only the commit's own change. If every line that this removes is still there, it waits on the file as it is. Otherwise it is made
on an old view, with copies of those of Git's earlier lines that are still in the tree.

**Cost.** Such a held edit may have no rival in the tree.

**Test.** [`import-after-a-decided-clash-repeats-nothing.sh`](../../checks/bugs/tests/git/import-after-a-decided-clash-repeats-nothing.sh).
