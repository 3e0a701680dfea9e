# A killed export's lock

Area: Git

Found by a tester of working copies and Git. A mirror that was stopped left its branch locked, and every later export failed.

**Cause.** Git's lock is a file, and nothing removed it.

**Fix.** An export notes the branch and the commit in `ogv-export`, under a lock that ends with its process. The next one removes Git's lock if that
note is still there and the lock holds that commit or nothing. A handler for signals would not have covered a kill.

**Cost.** One more flush for each round, and one small file in the Git repository.

**Test.** [`stopped-mirror-unlocks-its-branch.sh`](../../checks/bugs/tests/git/stopped-mirror-unlocks-its-branch.sh).
