# The alarm of a full disk ends with it

Area: The feed and the layout

**Found by** a tester who checked a record of clients' requests. `cluster status --check` failed for ten minutes after room was made.

**Cause.** The view's alarms only timed out.

**Fix.** The next good commit or compaction takes its alarm down.

**Test.** `checks/bugs/tests/feed/alarm-of-a-full-disk-ends-with-it.py`.

**Cost.** None.
