# An MCP edit splits a character of Shift-JIS

Area: Clients

**Found by** a tester of MCP. Replacing every backslash also replaced the second byte of a character.

**Cause.** Places are found by bytes.

**Fix.** In a file that is not UTF-8, replacing everywhere is refused if a place may be a second byte. Nothing guesses the encoding.

**Test.** `checks/bugs/tests/clients/mcp-edit-splits-no-character-of-shift-jis.py`.

**Cost.** A file in Latin-1 can get that refusal too. A longer quote passes.
