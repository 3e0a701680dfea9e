# An MCP write undoes an unseen final newline

Area: Clients

**Found by** a tester of the clients' fixes. My fix for files with no final newline had caused it.

**Cause.** With endings left out, a change of only that vanished.

**Fix.** It is compared by itself.

**Test.** `checks/bugs/tests/clients/mcp-write-spares-an-unseen-final-newline.py`.

**Cost.** None.
