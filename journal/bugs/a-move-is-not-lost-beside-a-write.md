# A move is not lost beside a write

Area: Clients

Found by a tester, on the way to another bug. One MCP `land` that moved a file and then wrote its old path replaced the moved file. And `remake`
dropped its file's move.

**Cause.** Each step is against the file as it was read, so the write was of the moved file. A remake replaced all that the plan did to a file with
what the function gave.

**Fix.** A write after a move of its path is refused, and names both ways on. A remake says the plan's move or mode again, and the change is held if
someone else has named the file since. MCP also refuses to make a file of a path that ends in a slash.

**Test.** `mcp-land-moves-a-file-and-writes-its-path.py`, `remake-keeps-its-files-move.py` and `mcp-makes-no-file-of-a-directorys-name.py`, under
`checks/bugs/tests/clients`.

**Cost.** None.
