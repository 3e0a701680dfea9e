# An idle node takes a large post

Area: Crashes and limits

Found by a tester of storage. An idle node with 256 MiB called a post of 14 MiB `overloaded` at every try.

**Cause.** The request's own place in the budget kept out the lease for decoding it.

**Fix.** Decoding is a kind of lease of its own, under [the same rule](small-node-serves-binaries.md) as other nested leases.

**Test.** [`idle-node-takes-a-large-post.py`](../../checks/bugs/tests/limits/idle-node-takes-a-large-post.py).

**Cost.** The budget can be exceeded by one decoded request.
