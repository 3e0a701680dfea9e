# A result on a branch misstates what went

Area: Branches and review

**Found by** a tester of decisions. On a branch, `removed` left out the lines that a kept edit or an undo itself deletes. A keep that ended up held named lines that still stood.

**Cause.** The account had only lines that the change had not known of, as a check uses those. An undo that lays the branch again had no account. And the result kept the draft's account whatever became of the work.

**Fix.** `removed` is the difference between the file before and after, and has nothing of a file in which the work is held.

**Test.** `branches/result-on-a-branch-says-whose-lines-it-removed.py` and `late-keep-on-a-branch-reports-no-removal-that-it-did-not-make.py`.

**Cost.** None.
