# An HTTP watch fails during an upgrade

Area: Watches and history

**Found by** a tester of the operator's tools, as a regression. **Still open.** While a region has nodes of 0.2.0 and of this release, `/v1/watch` on an upgraded node answers 503.

**Cause.** [An exact watch](sync-after-many-rewrites.md) asks every view a new question, and 0.2.0 has neither that call nor the rows that answer it.

**Why it stays.** The error is retryable, the old nodes still serve the watch, and it ends with the upgrade. Two remedies were weighed, and neither was built.

- Pipe HTTP connections to an old node, as is done for 0.1. Every request would then have the wrong answers of 0.2.0 until the last node is done. No feature level marks the end of this upgrade either,
  so a node that starts while another is down would keep asking for its version, and hold up new connections meanwhile.
- Work the answer out from the old calls. That is the list at an old cut which made clusters collapse, and it misses what opens and closes between two looks.

**Test.** `http-watch-answers-during-an-upgrade.py`, which is expected to fail.
