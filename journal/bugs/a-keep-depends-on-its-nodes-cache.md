# A keep depends on its node's cache

Area: Decisions

**Found by** a tester of decisions. One keep at one token was drafted, then refused, and drafted again after a restart. Where it was drafted, it doubled a line that had gone to another file.

**Cause.** The node's search for a cut stopped after 1,024 edits that were on no kept page, and the client went on with that answer.

**Fix.** A search that would take long moves to the slow lane and goes on, through up to 65,536 edits. Past that, a keep that brings back a line which has left the file is refused.

**Test.** `decisions/keep-has-the-same-outcome-after-its-node-is-restarted.py` and `keep-doubles-no-line-that-left-a-busy-file-long-after-the-read.py`.

**Cost.** The first keep of an old conflict in a busy file reads all edits since. Later ones find those pages kept.
