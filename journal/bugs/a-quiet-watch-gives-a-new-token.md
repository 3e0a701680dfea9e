# A quiet HTTP watch gives the token of its last look

Area: Watches and history

Found by a tester of clients. It gave `since` again, which lacked the write of `after`.

**Cause.** An empty update was thrown away with its token.

**Fix.** It is returned.

**Test.** `checks/bugs/tests/watches/http-watch-token-never-goes-back.py`.

**Cost.** None.
