# MCP does not book a change to another conversation's version

Area: Clients

Found by a tester of working copies. B edited with no version. A's `write` with its own version then took B's line back.

**Cause.** A change with no version moved the newest version on, as if its holder had made it.

**Fix.** The version from before is kept beside it, and the name is no longer taken on trust until the file is read again.

**Test.** `checks/bugs/tests/clients/mcp-version-spares-another-conversation.py`.

**On the way.** The first fix doubted every change with no version. A tester showed that it refused a lone conversation after one read
(`mcp-writes-again-after-one-read.py`), so it now does so only if the file has another reader. It also guarded only against taking the change back,
and not against replacing it (`mcp-write-keeps-another-conversations-block.py`).

**Cost.** None.
