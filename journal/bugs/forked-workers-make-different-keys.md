# Forked workers make different keys

Area: Clients

Found by a tester of clients. Python workers that were forked after a connection all made the same secret key, so they shared limits and names.

**Cause.** The key came from the thread's generator, whose state a fork copies.

**Fix.** Secret keys, and the default `Options::seed`, come from the system's generator. To find keys that were made before, look in `ogv key list`
for one public key under several names, and revoke it.

**Test.** `checks/bugs/tests/clients/forked-workers-make-their-own-keys.py`.

**Cost.** One system call for each key and connection.
