# HTTP's log ignores no `file`

Area: Clients

**Found by** a tester of clients. It answered for the whole repository.

**Cause.** Any call took any other call's parameters.

**Fix.** A call refuses those that it does not have. At first that included `after` and `limit`, which three older tests sent, so those of the cut and the page are taken everywhere. The log and the conflicts still take only a path.

**Test.** `checks/bugs/tests/clients/http-log-of-a-file-id-has-only-that-file.py`.

**Cost.** None that was measured.
