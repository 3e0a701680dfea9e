# A second loss is accepted

Area: Backups

**Found by** a tester of the fixes to the rescue. A cluster's second loss could not be accepted, or left it closed for good.

**Cause.** [The marks of a rescue](writes-wait-for-the-rescue.md) are entries among the layout's nodes, and no two of those may have one name.

**Fix.** Each mark has its number in its name.

**Test.** `checks/bugs/tests/backups/second-loss-is-accepted.py` and `cluster-opens-after-a-second-rescue.py`.

**Cost.** None.
