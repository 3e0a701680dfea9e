# A heal holds changes for their list entries

Area: Whole changes

**Found by** a tester of the final build, with the history check: seed 7111 and `regional` placement. **Still open.** Agents on both sides of a cut only append to lists,
some with a new file of their own. After the heal, 11 of 192 changes stayed held, in two of three runs. Conflicts name all of them.

**Cause.** From the record, and from reading. Two claims of one side race on the list, so a later attempt makes one entry again. That entry settles the first attempt
(`crates/repo/src/landing/attempt.rs`), and is no longer loose. At the heal the entry that it was built on loses to the other side's, so a node voids the change. The duty that
keeps list entries leaves a held change alone, and later entries wait with it.

**No fix was tried.** The last fixes of this release did not bring it, as a build from before them does the same. On 0.2.0 the scene could not be set.

**Test.** [`heal-holds-no-change-for-its-list-entry.py`](../../checks/bugs/tests/whole/heal-holds-no-change-for-its-list-entry.py), which is marked as a known issue.
