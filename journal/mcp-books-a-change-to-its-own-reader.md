# MCP does not book a change to another conversation's version

Area: Clients

Found by a tester of working copies. B edited with no version. A's `write` with its own version then took B's line back.

**Cause.** A change with no version moved the newest version on, as if its holder had made it.

**Fix.** The version from before is kept beside it, and the name is no longer taken on trust until the file is read again.

**Test.** `checks/bugs/tests/clients/mcp-version-spares-another-conversation.py`.

**On the way.** The first fix guarded only against taking the change back, and refused a writer whom the existing tests showed to be the only possible one.

**Cost.** None.
