# An interrupted add adds its nodes once

Area: The feed and the layout

**Found by** a tester of the operator's tools. `cluster add --nodes 3` was interrupted and run again, and added six.

**Cause.** A node counted as done once it had a log.

**Fix.** Its folder has the file `adding` until the command has ended.

**Test.** `checks/bugs/tests/feed/interrupted-add-adds-its-nodes-once.py`.

**Cost.** None.
