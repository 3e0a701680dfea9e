# An MCP edit on a branch cannot be retried

Area: Clients

**Found by** a tester who checked clients' records. After `unavailable`, the repeat was told to read the file first. 0.4.0 did not have this.

**Cause.** The read was spent whatever became of the land. Since the checks of late work, a land on a branch can fail before it sends.

**Fix.** It is spent only if something was sent.

**Test.** `checks/bugs/tests/clients/mcp-edit-on-a-branch-can-be-retried.py`.

**Cost.** None.
