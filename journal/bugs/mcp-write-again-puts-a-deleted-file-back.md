# MCP advised a write that it refused again

Area: Clients

**Found by** a tester of the clients' fixes. A `write` with `version`, of a file that had been deleted, was told to write it again, each time.

**Cause.** The refusal forgets the read, but `version` names it again.

**Fix.** The advice says to leave `version` out.

**Test.** `checks/bugs/tests/clients/mcp-write-again-puts-a-deleted-file-back.py` follows the advice.

**Cost.** None.
