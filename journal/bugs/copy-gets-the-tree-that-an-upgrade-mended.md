# A working copy kept the bytes of a replica that an upgrade had mended

Area: Working copies

**Found by** a tester of upgrades. `sync` called the copy up to date, and the next edit landed the old order as its own.

**Cause.** A sync asks only what has changed since its token, and the upgrade changes what a differing replica reads at that token.

**Fix.** The index says whether its files have been compared. The first sync of an older one takes every file as a candidate. A land refuses to edit a file whose version in the tree is not the one on record, and a merge takes no such version as its base. A conditional land before that sync was [mended later](condition-sees-what-an-upgrade-mended.md).

**Test.** `checks/bugs/tests/copies/copy-gets-the-tree-that-an-upgrade-mended.py`

**Cost.** The first sync after the upgrade fetches all text once. 0.4.0 cannot read an index that this release has written.
