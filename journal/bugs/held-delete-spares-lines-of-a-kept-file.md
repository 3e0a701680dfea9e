# A held delete spares others' lines in a file that has been kept

Area: Decisions

**Found by** a tester of records under faults. A heal held a change with a new file, and its undo. Keeping all of the first joined that file to another author's. Keeping all of the undo then deleted the joined file, whole.

**Cause.** A held change to a new file follows it to the file that a decision has made of it. A delete did so whoever had written there, and no side showed those lines.

**Fix.** If that file has lines that the deleter had not seen, it stays with only those, and the result says so.

**Test.** [`held-delete-spares-lines-of-a-kept-file.py`](../../checks/bugs/tests/decisions/held-delete-spares-lines-of-a-kept-file.py).

**On the way.** A line counts as seen by its writer. So one that the new file had only carried from another file stays too, which errs to the safe side.

**Cost.** None: it is the client's planning.
