# A watch tells of an edit that was displaced and dropped unseen

Area: Watches and history

Found by a tester who checked a record of clients under faults. Bob was told that his edit had landed. It was displaced and dropped, and a later look,
or one after a restart, gave no notice.

**Cause.** Such a look compared two lists of open conflicts, and the edit was in neither.

**Fix.** The look goes through the decisions between its cuts. An edit that one of them settled gives `held` and `decided`.

**Test.** `checks/bugs/tests/watches/watch-tells-of-displaced-and-dropped.py`.

**Cost.** None beyond [the query](sync-after-many-rewrites.md).
