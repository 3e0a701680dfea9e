# A merge of a long insertion among others lands

Area: Branches and review

**Found by** a tester of the fixes to branches. With 7 MB in one place of a file and 8 MB in others, `submit` said that the merge differs from its branch. 0.4.0 merged it.

**Cause.** The gate compares the text in the order of the parts. They were listed by stage, and one that went on with a long insertion had a later stage than those after it.

**Fix.** A claim's part is never in an earlier stage than the one before it.

**Test.** `checks/bugs/tests/branches/merge-of-a-long-insertion-among-others-lands.py`.

**Cost.** A change with several insertions of over 6 MiB is sent in more stages.
