# An MCP merge garbles no byte of a held edit

Area: Clients

**Found by** a tester of clients. Only the held edit had a byte of Windows-1252. The agent typed back the U+FFFD that it was shown, and that landed.

**Cause.** The check looked only at the tree's text, which was valid UTF-8.

**Fix.** It looks at all that the conflict has shown.

**Test.** `checks/bugs/tests/clients/mcp-merge-garbles-no-byte-of-a-held-edit.py`.
