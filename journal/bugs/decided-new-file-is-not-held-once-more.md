# Decided new file is not held once more

Area: Undo

**Found by** a tester of lines. Undoing a decider's keep together with its undo held a second copy of a new file that another had kept since.

**Cause.** A new file's copy is another file, so the undo could not see its fate, and always made one more.

**Fix.** It reads the fates of all copies, and makes none if one has a decision that stands.

**Wrong guess.** To make no copy at first, and add those that are owed. A file was then lost when a decision and its undo were both undone.

**Test.** `checks/bugs/tests/undo/decided-new-file-is-not-held-once-more.py`.

**Cost.** Those reads.
