# A write of a deleted file was said to leave everything as it is

Area: Clients

**Found by** a tester of the clients. A model wrote back the text that it had read, after someone had deleted the file.

**Cause.** A write is compared with its read, and an empty change never reached a node.

**Fix.** A call that comes to nothing looks at its files, and is refused if one has been changed or deleted since.

**Test.** `checks/bugs/tests/clients/mcp-write-that-differs-from-the-tree-is-not-called-idle.py`.

**Cost.** A read of each file, in such a call.
