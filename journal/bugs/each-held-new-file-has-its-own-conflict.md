# Each held new file has its own conflict

Area: Decisions

**Found by** a tester of working copies and Git. Two held new files of one land had one id. Only one was listed, and a decision on the other overwrote it.

**Cause.** A new file that waits is filed under its operation's age, and that id is in the digests.

**Fix.** All but an operation's first edit are reported under an id of their own. The digests hash the shared one, as before. So no list, watch or decision needed a
special case.

**What went wrong.** The first version read the content track to hash a file with no conflicts. An image has none, and the random tests failed.

**Test.** `checks/bugs/tests/decisions/path-decision-changes-only-its-file.sh` and `checks/bugs/tests/decisions/every-held-new-file-is-listed.sh`.

**Cost.** Checkpoint format 9, so views are rebuilt once. Such a conflict's id changes at the upgrade.
