# A test runs on all acknowledged work

Area: Branches and review

**Found by** a tester who checked clients' records against the promises. `ogv test` and a queue in a cut-off region tested a main that lacked a file, and failed a good branch after the heal.

**Cause.** Both took their cut from `latest`, which leaves out a group that is out of reach.

**Fix.** Both take it from `acknowledged`, which waits.

**Test.** `checks/bugs/tests/branches/test-of-an-incomplete-tree-says-so.py`, `checks/bugs/tests/branches/queue-blames-no-branch-on-an-incomplete-main.py`.

**Cost.** No test starts while a group is out of reach, on either side of a `regional` partition.
