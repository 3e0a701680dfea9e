# A list tells of a held change with all its files

Area: Watches and history

Found by a tester of history. A change to 70 files was listed without its rival, or by one path as a plain conflict of one file.

**Cause.** The outline was made of the files that passed the filter, and of 64 at most.

**Fix.** The client then asks for the conflict by its id. So does a watch.

**Test.** `checks/bugs/tests/watches/list-describes-all-of-a-held-change.py`.

**Cost.** One more query for each held change in a filtered list. A change that is known to have over 10,000 files is still told from the first 64.
Not measured.
