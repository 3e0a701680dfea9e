# A write of a deleted file was said to leave everything as it is

Area: Clients

**Found by** a tester of the clients. A model wrote back the text that it had read, after someone had deleted the file.

**Cause.** A write is compared with its read, and an empty change never reached a node.

**Fix.** A call looks at each file whose change comes to nothing, and is refused if that has been changed or deleted since. My first version looked only if the whole call did.

**Test.** `checks/bugs/tests/clients/mcp-write-that-differs-from-the-tree-is-not-called-idle.py` and `mcp-land-of-two-writes-leaves-none-out.py`.

**Cost.** Two calls for each such file.
