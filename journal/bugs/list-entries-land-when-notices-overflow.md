# List entries land when notices overflow

Area: Decisions

**Found by** a tester of replicas. With a small cache, about 500 of 2,000 entries stayed held.

**Cause.** The node did not notice that it had missed notices.

**Fix.** It then lists the open conflicts of its shards.

**Test.** `checks/bugs/tests/decisions/list-entries-land-when-notices-overflow.py`.

**Cost.** One listing for each gap, in a repository that has rules. It also decides older conflicts that a newer rule names. Not measured.
