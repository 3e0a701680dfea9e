# An MCP write after a followed move replaces another file

Area: Clients

**Found by** a tester of the clients' fixes. An edit followed its file to a new path. A write of the old path then replaced the new file there.

**Cause.** No version was left at the old path, so the new file's reader had no rival.

**Fix.** The version from before the edit stays as one.

**Test.** `checks/bugs/tests/clients/mcp-write-after-an-edit-that-followed-a-move-spares-another-file.py`.

**Cost.** None.
