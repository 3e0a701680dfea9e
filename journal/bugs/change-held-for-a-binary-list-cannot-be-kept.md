# A change held for a binary list cannot be kept

Area: Decisions

**Found by** a tester of network cuts, though it needs no cut. **Still open.** Ada makes a list binary. Bob, who has not seen that, lands an entry with an edit of another
file, and is held. `--keep` answers that the contenders cannot be merged, and asks him to keep one.

**Cause.** From reading only. A held change's list entry is always combined with the tree, which a binary file refuses.

**No fix was tried.** A fix of this release brought it: ed2b6a21. Before that the change was split, and `--keep` then gave all of it.

**Test.** [`change-held-for-a-binary-list-can-be-kept.py`](../../checks/bugs/tests/decisions/change-held-for-a-binary-list-can-be-kept.py), which is marked as a known issue.
