# A dry run on a branch sees a deleted file

Area: Branches and review

**Found by** a tester of clients. It said `applied`, and the land was held.

**Cause.** It asked only whether the file still had the gaps of the edit.

**Fix.** It asks `Draft::fits`, [as a land does](mcp-write-that-meets-a-delete-can-be-kept.md).

**Test.** `checks/bugs/tests/branches/dry-run-sees-a-deleted-file.py`.

**Cost.** None.
