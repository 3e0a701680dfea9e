# A stranger at one address does not stop a client

Area: Clients

Found by a tester who read the code. Another server took a dead node's address, and each new client failed with `untrusted`.

**Cause.** That error was final, so the other addresses were not tried.

**Fix.** Hedged calls go on after it, and give it only if no other address does better.

**Test.** `checks/bugs/tests/clients/stranger-at-one-address-stops-nobody.py`.

**Cost.** None.
