# An MCP `write` after a move of its directory makes a new file

Area: Clients

Found by a tester of agents' connectors. A shim at the old path replaced the moved file.

**Cause.** The move forgot only the directory's own path, so the write was against the file that had been read there.

**Fix.** Forgetting a path forgets all within it.

**Test.** `checks/bugs/tests/clients/mcp-write-spares-a-file-it-moved.py`.

**Cost.** None.
