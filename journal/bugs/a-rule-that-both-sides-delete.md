# A rule that both sides delete

Area: Working copies

Found by a tester of clients. If a `.gitignore` was deleted both here and in the tree, what it had hidden landed after a sync.

**Cause.** The sync dropped its record with no step, so nothing noticed that the rules had changed.

**Fix.** A sync now [looks at the changes](a-plain-move-of-a-deleted-file.md) before it drops a missing file, and that withholds them.

**Cost.** None of its own.

**Test.** [`rule-that-both-sides-delete.sh`](../../checks/bugs/tests/copies/rule-that-both-sides-delete.sh).
