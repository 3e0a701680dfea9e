# The widest held change is listed under its contested file

Area: Watches and history

**Found by** a tester of lines. One of 12,000 files was listed under a file with no rival.

**Cause.** Above 10,000 files, a list looked at the first 64 only.

**Fix.** If none of those has a rival, it reads them all.

**Test.** `checks/bugs/tests/watches/widest-held-change-is-listed-under-its-contested-file.py`.

**Cost.** That list reads an outline of each file.
