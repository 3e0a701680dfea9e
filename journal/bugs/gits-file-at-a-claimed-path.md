# Git's file at a path that a claim took

Area: Git

Found by a tester of working copies and Git. Git's new file was imported as a malformed edit, and could only be dropped.

**Cause.** It was drafted on the rival file as of its claim's pack, where that was not created yet.

**Fix.** Such views are passed over.

**Cost.** None that is known; not measured.

**Test.** [`file-at-a-taken-path-can-be-kept.sh`](../../checks/bugs/tests/git/file-at-a-taken-path-can-be-kept.sh).
