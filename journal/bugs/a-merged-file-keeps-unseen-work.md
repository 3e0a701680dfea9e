# A merged file keeps work that its author never saw

Area: Decisions

**Found by** a reader of the code. A merge that was made in a copy of an unsynced file reverted earlier edits far below.

**Cause.** The check for a stale merge looked back only to when the conflict opened. The held edit's author may have had a much older file.

**Fix.** It looks back to the oldest version that any held contender's author had, which their edits name.

**Test.** `checks/bugs/tests/decisions/merged-file-keeps-unseen-work.py`.

**Cost.** Two fetches of operations. A merge that does mean to change such lines needs `--at`. Not measured.
