# A keep doubles a moved line that it puts back

Area: Decisions

**Found by** the account of moved lines, after keeps were counted: `OGV_CASES=40` with `OGV_SEED` 1011, 1018, 1029, 1041 and 1042. Each ends in a keep that leaves a moved line twice, and says nothing.

**Cause.** Only 1029 was reduced. The kept edit is an undo that lost to an equal one, and someone has moved the restored line since. The version that it was made on lacks that text, and the count lets such a text come and go freely.
In 1011 the side that is shown has the line twice already.

**Fix.** None was tried, and the bug is open.

**Test.** `checks/bugs/tests/decisions/keep-of-an-equal-undo-doubles-no-moved-line.py`, which is expected to fail.
