# A directory that was once a file keeps its pace

Area: Crashes and limits

**Found by** a tester of limits. `vendor` had been a link, and now had 30,000 files. A change to two of them cost the node 187 ms in place of 2.5, for good.

**Cause.** All files at or beneath a contested path were in one clash. Each trial and each new name went through all of them, although two files beneath that path are never rivals through it.

**Fix.** A clash knows which of its files have claimed the path itself. A file beneath bears only on those. The files that have had new names are kept by tick, so a late trial no longer goes through every clash either.

**Test.** `checks/bugs/tests/limits/directory-that-was-once-a-file-keeps-its-pace.py`, which now counts patches: 45,169 for 40 changes before and 635 after, against 446 in another directory. `view/src/namespace/clashes.rs` has a test at three sizes.

**Cost.** Views are rebuilt once. A change to a file that has itself had the directory's path still goes through the directory.
