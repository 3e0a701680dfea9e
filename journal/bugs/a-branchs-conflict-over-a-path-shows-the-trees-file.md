# A branch's conflict over a path starts a merge from the tree's file

Area: Decisions

**Found by** a tester of clients. An MCP agent gave main's file back with an addition. What landed was the held file with that addition, and main's lines were gone.

**Cause.** On a branch the conflict's `text` was the held file's, and on main the tree's. MCP took it for a newer version of what the agent had read.

**Fix.** It is the tree's file on a branch too, in every interface.

**Test.** `checks/bugs/tests/branches/mcp-merge-of-two-new-files-on-a-branch-is-what-it-gave.py`.
