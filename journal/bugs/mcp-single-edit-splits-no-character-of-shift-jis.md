# A single MCP edit splits a character of Shift-JIS

Area: Clients

**Found by** a tester of the clients' fixes. This is still open.

**Cause.** The check for second bytes runs only with `all`.

**Fix.** None was tried. The same check would leave no way to edit the rest of a word after an accent in Latin-1.

**Test.** `checks/bugs/tests/clients/mcp-single-edit-splits-no-character-of-shift-jis.py`.
