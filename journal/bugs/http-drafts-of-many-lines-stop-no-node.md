# HTTP drafts of many lines stop no node

Area: Crashes and limits

Found by a tester of the bounds on memory. One draft that decided a conflict with 4 million empty lines, or undid their creation, aborted a node of 1 GiB.

**Cause.** Those take texts apart into lines, and were counted by bytes.

**Fix.** Such a draft counts by lines each long file or operation that it reads, and each long text that it is given.

**Test.** [`http-drafts-of-many-lines-stop-no-node.py`](../../checks/bugs/tests/limits/http-drafts-of-many-lines-stop-no-node.py).

**Cost.** A small node refuses it as `too_large`. Any other client can make it.
