# Root's test may listen on a low port

Area: Branches and review

**Found by** a tester of the queue. Once keys were hidden, a test that ran as root could not listen on port 80, so sound branches failed.

**Cause.** Root has no power over the machine's network from within a user namespace.

**Fix.** Root covers the keys [in a mount namespace alone](../hiding-keys-from-tests.md#root). A plain `unshare --net` cannot be allowed: it needs the same power that copies a mount without its covers. `unshare --map-root-user --net` works.

**Test.** `checks/bugs/tests/branches/roots-test-may-listen-on-a-low-port.py`.

**Cost.** Before Linux 6.7 such a test cannot mount, even in a namespace of its own. With no Landlock, it gets the user namespace.
