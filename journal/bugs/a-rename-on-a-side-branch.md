# A rename on a side branch

Area: Git

Found by a tester of clients. A branch renamed a file that someone had edited in ogv, and put a new one at its path. The edit ended up in the new
file.

**Cause.** A side commit does not move a file that people have changed, and did not note where Git took it either.

**Fix.** It notes that, and the merge moves the file.

**Cost.** None that is known; not measured.

**Test.** [`import-follows-a-rename-on-a-side-branch.sh`](../../checks/bugs/tests/git/import-follows-a-rename-on-a-side-branch.sh).
