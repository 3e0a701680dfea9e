# An import names the files that follow a move, and those that cannot

Area: Git

**Found by** a tester of directory moves. Git's new file stayed in the old directory with no word if its new path was taken, or if the import was killed and run again.

**Cause.** The result of the follow-up move was thrown away, and one taken path stopped all of it. A second run looks only at its own commits.

**Fix.** The result lists `followed` and `not_followed`, and files with free paths move anyway. The killed import was [fixed later](a-killed-import-leaves-no-strays.md).

**Test.** [`gits-new-file-meets-its-rival-in-a-moved-directory.sh`](../../checks/bugs/tests/git/gits-new-file-meets-its-rival-in-a-moved-directory.sh), [`gits-new-file-follows-after-a-killed-import.sh`](../../checks/bugs/tests/git/gits-new-file-follows-after-a-killed-import.sh).

**Cost.** One more call before a follow-up move.
