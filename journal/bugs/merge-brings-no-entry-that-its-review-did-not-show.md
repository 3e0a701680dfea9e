# A merge brings no entry that its review did not show

Area: Branches and review

**Found by** a tester of the gate. Main had a branch's entry by a pick, so the diff lacked it. After the approval main removed the line, and the merge put it back.

**Cause.** The [fix for a picked entry](picked-entry-is-merged-once.md) passed over it only while its lines stood.

**Fix.** Such an entry is stuck, as any other picked edit is. So it must be dropped before the branch can be approved. To pass over it for good would need the lines that a file has ever had, which no view gives.

**Test.** `checks/bugs/tests/branches/merge-brings-no-entry-that-its-review-did-not-show.py`.

**Cost.** One more conflict to drop after a pick.
