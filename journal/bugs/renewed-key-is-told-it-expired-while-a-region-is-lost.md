# A renewed key is told it expired while a region is lost

Area: Keys

**Found by** a tester of network cuts. **Still open.** With `regional` placement, a running program's key expires and is renewed, and another region dies. The next land
takes its whole timeout and gives `forbidden`, which is not retryable. Nothing is saved, and the write after it lands.

**Cause.** Not traced. It looks as if the write is in doubt until the timeout, and only then does the client take up the new grant.

**No fix was tried.** The last fixes of this release did not bring it, as a build from before them does the same. It was not tried on 0.2.0.

**Test.** [`renewed-key-writes-while-a-region-is-lost.py`](../../checks/bugs/tests/keys/renewed-key-writes-while-a-region-is-lost.py), which is marked as a known issue.
