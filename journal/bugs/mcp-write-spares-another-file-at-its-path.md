# An MCP write replaces another file at its path

Area: Clients

**Found by** a tester of MCP. A file was moved away and another made there. A write from a read of the first replaced the second.

**Cause.** Reads were kept by file, but a write names a path.

**Fix.** When a path gets another file, the reads of the former one become its rivals.

**Test.** `checks/bugs/tests/clients/mcp-write-spares-another-file-at-its-path.py`.

**Cost.** None.
