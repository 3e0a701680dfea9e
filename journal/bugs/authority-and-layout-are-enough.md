# The authority and the layout are enough

Area: Backups

**Found by** a tester of the operator's tools. The two files that the manual says to keep were refused as no cluster.

**Cause.** Opening a directory also asked for `nodes`.

**Fix.** It goes by those two files.

**Test.** `checks/bugs/tests/backups/authority-and-layout-are-enough.py`.

**Cost.** None.
