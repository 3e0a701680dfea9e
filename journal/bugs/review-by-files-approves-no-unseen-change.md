# A review file by file approves no unseen change

Area: Branches and review

**Found by** a tester of reports. The author changed a file after it was read, and the diff of another file made the approval count for that.

**Cause.** Any diff recorded the whole state as shown.

**Fix.** Only a diff with the lines of all files replaces the record of another state. Any other says that the branch has changed.

**Test.** `checks/bugs/tests/branches/review-by-files-approves-no-unseen-change.py`.

**Cost.** After a change, a reviewer reads the whole diff or gives `--state`.
