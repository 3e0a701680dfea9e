# A merge takes no credit for a large file

Area: Git

**Found by** a tester of the Git connector. A merge got all 50,000 lines of a text of 5 MB. A wider test showed that a merge of two edits to such a text, and a visit to a tag, took lines too.

**Cause.** Text of over 4 MiB may be stored as lines or as a blob. The import could not tell which, so it neither traced nor credited it.

**Fix.** The count of a version's writers tells which. Lines are traced and credited like any others, and a copy of a blob is drafted as a blob.

**Test.** `checks/bugs/tests/git/merge-takes-no-credit-for-a-large-file.py`, `checks/bugs/tests/git/large-text-keeps-its-authors-through-merges.py`, `checks/bugs/tests/git/merge-takes-no-credit-for-a-wide-change-of-a-large-file.py`.

**Cost.** Large text is diffed once more for each commit. A change to it that one edit may not hold, from about 4 MiB, is still written with no credits.
