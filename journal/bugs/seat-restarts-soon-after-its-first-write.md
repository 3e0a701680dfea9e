# A seat notes that it is no longer blank before it serves

Area: The feed and the layout

**Found by** a tester of [the fix for empty seats](backup-is-whole-while-a-region-copies-back.md), of which it was a regression. A new seat was killed just after its first write. It then stayed `starting` while its copy was down.

**Cause.** Only the catalog says that a disk is not blank, and it was first written 2 s after a start.

**Fix.** The catalog is written as soon as a disk stops being blank, and the holder is not `ready` before that. A disk that refuses the catalog holds nothing up, and is blank again at its next start.

**Test.** `checks/bugs/tests/feed/seat-restarts-soon-after-its-first-write.py`.

**Cost.** One more sync at a disk's first start.
