# A file that is renamed back is imported twice

Area: Git

**Found by** a tester of the fixes to imports. A branch edited a file, and merged an export in which it had another name. People renamed it back. Once that branch was merged and imported, the tree had both names, and only one had the edit. 0.2.0 does the same.

**Cause.** Not traced. A later fix to side commits seems to have ended it: 0.3.0 passed 15 runs of 15, and 0.4.0 passed 45. It had shown in three of four runs, so it may go by the order of commits that have one date. `import/owners.rs` and `absorb` in `import/exported.rs` decide which file a path means.

**Test.** [`file-that-is-renamed-back-is-imported-once.py`](../../checks/bugs/tests/git/file-that-is-renamed-back-is-imported-once.py).
