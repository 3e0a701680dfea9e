# A wait keeps to its timeouts

Area: Clients

Found by a tester of clients. With timeouts of 0.2 s and 1 s, `wait` took 5 s on a silent node.

**Cause.** The last look had a fixed limit.

**Fix.** It takes the client's timeout, between 1 s and 5 s. So does a watch's.

**Test.** `checks/bugs/tests/clients/wait-keeps-its-timeout.py`.

**Cost.** None.
