# A working copy recovers after an old disk

Area: Backups

**Found by** a tester of the operator's tools. After the only disk was put back from an older copy, `sync` and `land` said to try again, for ever.

**Cause.** Nothing but the copy's token knew of the lost packs, and a node took itself to be behind.

**Fix.** When a call cannot reach its token, the node asks the holders. If every one is ready and lacks those packs, the error is the final `foreign_token`. A token
raises no alarm, as anyone can make one up.

**Test.** `checks/bugs/tests/backups/copy-recovers-after-an-old-disk.py`.

The first version covered reads only. A land is refused for its missing parent, operation by operation, and needed the same check.

**Cost.** One call to each holder, only for a refused call whose token has packs that the node has not heard of.
