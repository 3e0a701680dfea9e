# An MCP reviewer is not shown a directory's move

Area: Branches and review

**Found by** a tester of MCP. The reviewer saw one added file, and the merge took another's file out of a protected path.

**Cause.** The fix that shows such moves missed this interface.

**Fix.** `branch` has a row for each.

**Test.** `checks/bugs/tests/branches/mcp-reviewer-is-shown-a-directorys-move.py`.

**Cost.** None.
