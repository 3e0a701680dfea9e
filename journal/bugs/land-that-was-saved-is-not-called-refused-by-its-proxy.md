# A land that was saved is not called refused by its proxy

Area: Clients

A tester of guards had a proxy lose an answer and then ask for another password. The land failed as `forbidden`, and its repeat doubled a list's entry.

**Cause.** An error of connecting stood as the verdict on a write of which a copy was out.

**Fix.** Once a copy is out, such an error means only that the node is unavailable. The write ends as `not_confirmed`, with the proxy's words.

**Test.** [`land-that-was-saved-is-not-called-refused-by-its-proxy.py`](../../checks/bugs/tests/clients/land-that-was-saved-is-not-called-refused-by-its-proxy.py).

**Cost.** Such a write takes its whole timeout.
