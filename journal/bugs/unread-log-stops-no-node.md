# A log that nobody reads stops no node

Area: Crashes and limits

**Found by** reading how libraries are used. Each line was written by the thread that logged it. With standard error a full pipe, the node answered nobody and did not stop on SIGTERM.

**Fix.** `tracing-appender` writes from a thread of its own, and drops lines while 4,096 wait. A stop or a panic waits up to a second for the last. A node that is killed may lose its last lines.

The same reading found these:

| What | Outcome |
|---|---|
| An HTTP connection that had proved a key could stay idle, or in its headers, for ever | It is closed after five minutes with no request in hand. Hyper's own limit is only for HTTP/1.1, and its pings would cut off a slow download. |
| `ogv sim` brought Tokio's `test-util` into every node | It is a feature that is off. The gain in speed was not measured. |
| Signatures are checked on the threads that answer requests | Kept, as it is bounded: one for a connection's key, 32 for HTTP's requests, and 64 for a pack, beyond which that leaves the thread. |

**Tests.** [`node-serves-while-nobody-reads-its-log.py`](../../checks/bugs/tests/limits/node-serves-while-nobody-reads-its-log.py), and the one in `crates/http/src/lib.rs`.
