# Git's held edit of a CRLF file stays small

Area: Git

**Found by** a tester of clients. Git's edit of one line was held as a rewrite of the whole file.

**Cause.** A merge converts Git's line endings to the file's, and the fallback for a change that fits no version did not.

**Fix.** Both use one conversion.

**Test.** [`gits-edit-of-an-exported-crlf-file-stays-small.sh`](../../checks/bugs/tests/git/gits-edit-of-an-exported-crlf-file-stays-small.sh).

**Cost.** None.
