# MCP keeps encodings in decisions and renames

Area: Clients

Found by a tester of agents' connectors. `decide` put UTF-8 into a Latin-1 file and took the CRs and the mark from a deleted one. `word` added a bare
newline.

**Cause.** Those three paths skipped the conversions of `edit` and `write`.

**Fix.** They use them.

**Test.** `checks/bugs/tests/clients/mcp-decide-keeps-the-encoding.py`.

**Cost.** None.
