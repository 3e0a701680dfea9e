# A merge against a delete reverts nothing that was never shown

Area: Clients

**Found by** a tester of clients. On a branch, an MCP agent gave the content that it had read earlier, and a third author's line was reverted with a plain "Landed".

**Cause.** Against a delete, `content` was not checked, since on main the conflict shows the whole file. On a branch it shows none of it.

**Fix.** It goes unchecked only if the file is gone, or the conflict has shown it whole. Otherwise it is merged onto the version that was read, as any other.

**Test.** `checks/bugs/tests/branches/mcp-merge-against-a-delete-spares-a-line-that-it-never-showed.py`.
