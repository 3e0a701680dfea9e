# An MCP `write` does not follow a move unasked

Area: Clients

Found by a tester of the manual's caveats. Bob moved a file, and the agent wrote a shim at the free path. It replaced the moved file.

**Cause.** A write was always against the file that was last read at its path.

**Fix.** A write with no version first asks where that file is. If it has moved, the write is refused once, and says where.

**Test.** `checks/bugs/tests/clients/mcp-write-spares-a-file-another-moved.py`.

**Cost.** Two more calls for such a write. Not measured.
