# An MCP write that meets a delete can be kept

Area: Branches and review

**Found by** a tester of clients. Its conflict showed neither the delete nor the edit.

**Cause.** A work took the newest read that still had its gaps for the one that it was made on. A deleted file keeps its gaps.

**Fix.** `Draft::fits` also asks that the file is there, unless the draft restores it or gives an edit up.

**Test.** `checks/bugs/tests/branches/mcp-write-that-meets-a-delete-can-be-kept.py`.

**Cost.** None.
