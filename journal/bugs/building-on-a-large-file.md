# Building on a change keeps the bytes of a large file

Area: Clients

Found by a tester of working copies. `applied_to` gave a large binary file with no bytes, and an edit on that left four.

**Cause.** It took the bytes from the lines, which a blob does not have.

**Fix.** It takes them from the file that was read, or from the change's own chunks. If neither has them, it raises an error.

**Test.** `checks/bugs/tests/clients/applied-to-has-a-binarys-bytes.py`.

**Cost.** None.
