# Git's delete of a held line is not passed over

Area: Git

**Found by** a tester of clients. A commit deleted a line that was still held with an earlier one. The import saved nothing, and keeping Git's side brought the line back.

**Cause.** The tree lacked the line, which the merge took for the same change made twice.

**Fix.** If the tree seems to have part of a change while the file has a conflict, the import tries the change on Git's held lines. If it touches those, it waits with them.

Git's delete of a whole file that people have deleted too still leaves its held edit open.

**Test.** [`gits-delete-of-a-held-line-is-not-lost.sh`](../../checks/bugs/tests/git/gits-delete-of-a-held-line-is-not-lost.sh).

**Cost.** A search of the file's history in that case. Not measured.
