# Unread answers fit in memory

Area: Crashes and limits

Found by a tester of overload. Sixty HTTP clients that asked for 10 MB and did not read it aborted a node with 2 GiB.

**Cause.** HTTP answers were not counted in the budget, and no stalled connection was closed.

**Fix.** An answer of over 64 KiB takes a lease until it is sent, and is refused as `overloaded` if there is no room. It is handed over in pieces, and its
connection is closed if none is taken for 30 s. An answer to a write is never refused.

**Test.** [`unread-http-answers-fit-in-memory.py`](../../checks/bugs/tests/limits/unread-http-answers-fit-in-memory.py), and the test in `http/src/sending.rs`.

**Cost.** One more copy of each large answer. Not measured.
