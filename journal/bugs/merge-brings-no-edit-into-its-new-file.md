# No edit follows a merge's new file into a protected path

Area: Branches and review

**Found by** a tester of the gate. A merge that was built by hand created its file elsewhere and renamed it in. An unreviewed entry followed it.

**Cause.** The gate compared only each file's last name.

**Fix.** The gate works out the branch's net change itself. Each file's edits must give the same names, spend the same gaps and write the same bytes in the same manner, and no other file may be edited. Plain equality of the edits was not chosen: the gate reads a later cut than the client, so any other edit of the same file would fail an honest merge.

**Test.** `checks/bugs/tests/branches/merge-brings-no-edit-into-its-new-file.py`.

**Cost.** The gate makes one more diff of each file. Not measured.
