# A test kills its keeper, and decides the next test

Area: Branches and review

**Found by** a tester of guards. A helper outlived its test, and kept removing the file that broke the next branch.

**Cause.** Only the keeper adopted orphans, and a test may signal it.

**Fix.** The tester adopts them too. When a keeper dies, it kills each younger child in another session, apart from the other keepers. A keeper that is kept stopped is killed after 10 s. Landlock could bar such signals, but tests [ask daemons whether they run](roots-test-finds-its-build-daemon.md).

**Test.** `checks/bugs/tests/branches/test-that-kills-its-keeper-decides-no-later-test.py`.

**Cost.** None.
