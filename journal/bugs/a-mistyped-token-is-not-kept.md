# A mistyped token is not kept

Area: Working copies

Found by a tester who read the code. After one `--after` with a wrong letter, every command in the copy waited out its timeout.

**Cause.** The client's token was saved at the end of each command, though no node had confirmed it.

**Fix.** It is saved only if the command has succeeded. What a land or a sync depends on is in the index.

**Cost.** What a failed command has read is not remembered.

**Test.** [`mistyped-token-is-not-remembered.py`](../../checks/bugs/tests/copies/mistyped-token-is-not-remembered.py).
