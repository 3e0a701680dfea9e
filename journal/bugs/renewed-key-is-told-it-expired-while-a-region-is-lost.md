# A renewed key is told it expired while a region is lost

Area: Keys

**Found by** a tester of network cuts. With `regional` placement, a running program's key expires and is renewed, and another region dies. The next land
takes its whole timeout and gives `forbidden`, which is not retryable. Nothing is saved, and the write after it lands.

**Cause.** Before a client signs a refused change again, it makes sure that no node has the first, and so waited for the lost region. The first guess, that the write itself was in doubt, was wrong.

**Fix.** No node takes an operation that is stamped after its grant's end. For such a one the client asks nobody.

**Test.** [`renewed-key-writes-while-a-region-is-lost.py`](../../checks/bugs/tests/keys/renewed-key-writes-while-a-region-is-lost.py).
