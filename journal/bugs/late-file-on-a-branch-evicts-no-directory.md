# A late file on a branch evicts no directory

Area: Branches and review

**Found by** a tester of the promises. A late file `tools` pushed out the newer `tools/a` and `tools/b`.

**Cause.** The check for displaced work compared whole paths.

**Fix.** It uses the test of clashing paths that laying does.

**Test.** `checks/bugs/tests/branches/late-file-on-a-branch-evicts-no-directory.py`.

**Cost.** None.
