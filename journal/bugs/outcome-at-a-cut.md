# `/v1/outcome` answers at the cut that it is given

Area: Clients

Found by a tester of clients. It gave the present outcome whatever `at` was.

**Cause.** It always asked with a live client.

**Fix.** It reads at the caller's cut.

**Test.** `checks/bugs/tests/clients/http-outcome-obeys-at.py`.

**Cost.** None.
