# MCP keeps a deletion at the edge of a page

Area: Clients

Found by a tester of agents' connectors. A line was deleted just below the lines that the agent read again, and its `write` brought the line back.

**Cause.** A deletion counted as seen if one of its neighbours was shown.

**Fix.** The server notes which side of each new gap has been shown. A whole text may spend a gap only if both have been.

**Test.** `checks/bugs/tests/clients/mcp-write-spares-an-unseen-deletion.py`.

**Cost.** A pass over the gaps whenever a read finds a changed file. Not measured.
