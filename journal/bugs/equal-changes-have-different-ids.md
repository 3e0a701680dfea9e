# Two equal changes in one millisecond are two

Area: Clients

Found by a tester of working copies. Two tasks each raised a counter by one. Both were told that they had landed, and it rose by one.

**Cause.** They signed the very same bytes, so the second was a retry of the first.

**Fix.** Each signed change has a nonce, made from the connection's seed and a count. Format 2 has no spare field, so it is encoded as the label
`ogv.nonce`, which decoding takes out of the labels again. Stored operations keep their bytes and ids, and no level is needed.

**Test.** `checks/bugs/tests/clients/equal-changes-of-two-tasks-count-twice.py`.

**Cost.** 23 bytes for each operation. Released clients show the label. A change with 64 labels of its own has no nonce.
