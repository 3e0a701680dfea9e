# A sync brought half of a merged branch's change

Area: Working copies

**Found by** a tester of the clients. The change deleted a file of that branch, which the copy had edited.

**Cause.** The files that stay with one were looked for in the open works and in main's history. Neither has a file that a merged branch both made and deleted.

**Fix.** For a deleted file that stays, the merged works of the copy's branch count too.

**Test.** `checks/bugs/tests/copies/sync-brings-no-half-of-a-merged-branchs-change.py`.

**Cost.** For each such file, a read of the merged works that the copy has missed.
