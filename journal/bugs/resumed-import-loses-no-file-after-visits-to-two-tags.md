# A resumed import loses no file after visits to two tags

Area: Git

**Found by** a tester of the fixes for Git. An import ended during its second visit, and someone edited a file that this visit made. Git's own file at that path stayed out, with no clash.

**Cause.** Likely, by reading: `take_over` in `resume.rs` gives the one change at that path to only one of the two files.

**Fix.** None: the bug is open, and no fix has been tried, for lack of time. Release 0.4.0 fails the script too.

**Test.** `checks/bugs/tests/git/resumed-import-loses-no-file-after-visits-to-two-tags.py`.

**Cost.** None.
