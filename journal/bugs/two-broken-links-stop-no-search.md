# Two broken links stop no search

Area: The feed and the layout

Found by a tester of the fixes to forwarding. If a node and its nearest neighbour had both lost their link to a third, searches, logs and lists failed
at that node, though others could answer.

**Cause.** To keep forwarded calls from multiplying, only one neighbour was tried, and it was always the same.

**Fix.** Still one is tried for each call, but after a failure the next call goes to another.

**Test.** `checks/bugs/tests/feed/two-broken-links-stop-no-search.py`.

**On the way.** The first fix supposed that if one neighbour fails, all would. Taking turns on every call still failed one call in three.

**Cost.** Such a call may go to a farther node, or need a retry. Not measured.
