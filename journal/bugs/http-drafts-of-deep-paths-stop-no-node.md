# HTTP drafts of deep paths stop no node

Area: Crashes and limits

Found by a tester of the bounds on memory. Eight drafts, each of 9,000 files that were 240 directories deep, aborted a node of 1 GiB.

**Cause.** A draft took about 60 bytes for each directory above each new path, and was counted by its body.

**Fix.** Those directories are counted in the node's budget before the draft is planned.

**Test.** [`http-drafts-of-deep-paths-stop-no-node.py`](../../checks/bugs/tests/limits/http-drafts-of-deep-paths-stop-no-node.py).

**Cost.** A small node refuses such a draft as `too_large`.
