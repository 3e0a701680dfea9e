# A failed command names what it has landed

Area: Clients

Found by a tester of clients. A second `decide` sent an interrupted one, and then failed without a word of it.

**Cause.** Earlier changes were reported only in a successful result.

**Fix.** The error starts with them.

**Test.** `checks/bugs/tests/clients/failed-command-tells-what-it-landed.py`.

**Cost.** None.
