# One bare newline does not change how MCP edits a CRLF file

Area: Clients

**Found by** a tester of clients. After an `echo >>`, edits far above wrote bare newlines, and left a stray CR.

**Cause.** A model's newlines were converted only if every line of the file had CRLF.

**Fix.** In a mixed file they go by the lines that the edit quotes.

**Test.** `checks/bugs/tests/clients/mcp-edit-keeps-crlf-beside-one-bare-newline.py`.
