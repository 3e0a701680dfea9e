# A merge of many changes to one file lands

Area: Crashes and limits

**Found by** a tester of the fixes to the gate. A merge of 33,000 hunks never ended.

**Cause.** The gate had come to diff each file too, and ran out of time. Lines are compared with their origins, so each comes once, and the histogram diff is then quadratic.

**Fix.** The net change uses Myers, which first sets aside the lines that only one side has.

**Test.** `checks/bugs/tests/limits/merge-of-many-changes-to-one-file-lands.py`.

**Cost.** None seen.
