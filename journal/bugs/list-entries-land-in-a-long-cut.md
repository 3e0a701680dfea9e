# List entries land in a long cut

Area: Whole changes

**Found by** a tester who checked a record of requests. In a `regional` cut, entries of changes to several files stayed held.

**Cause.** [An earlier fix](voided-change-leaves-no-list-entry.md) leaves a list for up to 20 s if a contender came from a group that has been out of reach. That took in entries which had come long before the cut.

**Fix.** A node notes which packs of each group it had while that was in reach. Only a later one makes it wait.

**Test.** `checks/bugs/tests/whole/list-entries-land-in-a-long-cut.py`. The tester's run was not kept, so it may have been another case.

**Cost.** None in calls.
