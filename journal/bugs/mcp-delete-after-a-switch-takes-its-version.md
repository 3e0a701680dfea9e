# An MCP delete after a switch does not take its version

Area: Clients

**Found by** a tester of the clients' fixes. It was asked again and again for the version that it gave. Keeping reads across a switch had caused it.

**Cause.** A version of a partly read file was never trusted against its rivals.

**Fix.** It is, if all that counts as read was shown under its own name.

**Test.** `checks/bugs/tests/clients/mcp-delete-after-a-switch-takes-its-version.py`.

**Cost.** None.
