# A read of copied text stops no node

Area: Crashes and limits

Found by a tester of guards. A hundred tiny edits made a file of 6.7 GB by copying, and one HTTP read of it aborted the node.

**Cause.** The view built a range's text before it looked at its size, and HTTP's client joined ranges without a limit.

**Fix.** The view sizes a range first. A client within a node joins at most 128 MiB, and then answers `too_large`.

**On the way.** The first limit did not help. The repository's client had a second copy of the joining, which took over on `too_large`. That copy is gone.

**Test.** [`read-of-copied-text-stops-no-node.py`](../../checks/bugs/tests/limits/read-of-copied-text-stops-no-node.py).

**Cost.** A ranged read of a large or contested file walks its runs once more. Not measured.
