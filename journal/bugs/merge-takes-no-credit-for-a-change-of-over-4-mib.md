# A merge takes the credit for a change of over 4 MiB

Area: Git

**Found by** reading [the fix for large files](merge-takes-no-credit-for-a-large-file.md).

**Cause.** A change that one edit may not hold was written with no credits. Only the parts of a claim can be chained, and an import makes none.

**Fix.** An exact commit makes such a change in steps of about 2 MiB, from the top of the file. Each is an operation, as a side commit is, so an interrupted import takes them back.

**Test.** `checks/bugs/tests/git/merge-takes-no-credit-for-a-change-of-over-4-mib.py`.

**Cost.** Large text is compared once more. A change of over 8 MiB spans batches, so a reader can see a part of it meanwhile.
