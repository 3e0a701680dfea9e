# A long author name is refused

Area: Crashes and limits

Found by a tester of guards. A read-only key aborted a node by asking about an author whose name was 100,000 slashes.

**Cause.** One query was made for each tail of the name, all at once.

**Fix.** A name that is longer than any `SPONSOR/NAME` is refused first, and the queries go 16 at a time.

**Test.** [`long-author-name-is-refused.py`](../../checks/bugs/tests/limits/long-author-name-is-refused.py).

**Cost.** None.
