# A watch names a change as its landing did

Area: Watches and history

Found by a tester of limits. For a change that was claimed twice, the watch named the second claim.

**Cause.** It gave the operation that the step published.

**Fix.** Later attempts and parts are named by their change.

**Test.** `checks/bugs/tests/watches/watch-names-the-landed-operation.py`.

**Cost.** A call or two for each part.
