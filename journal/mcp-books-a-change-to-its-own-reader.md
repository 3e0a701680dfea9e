# MCP does not book a change to another conversation's version

Area: Clients

Found by a tester of working copies. B edited with no version. A's `write` with its own version then took B's line back.

**Cause.** A change with no version moved the newest version on, as if its holder had made it.

**Fix.** The version from before is kept beside it, and the name is no longer taken on trust until the file is read again.

**Test.** `checks/bugs/tests/clients/mcp-version-spares-another-conversation.py`.

**Cost.** None.
