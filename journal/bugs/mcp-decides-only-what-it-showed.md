# An MCP decision drops only what was shown

Area: Clients

Found by a tester of agents' connectors. A brief was cut short within the first side, and the decision dropped Cat's edit, which was below the cut.

**Cause.** A conflict counted as shown once any row of it was.

**Fix.** The server notes how many rows it has shown. A decision that can drop text needs all those of other authors.

**Test.** `checks/bugs/tests/clients/mcp-decide-drops-only-what-it-showed.py`.

**Cost.** One more call or more, for a long conflict.
