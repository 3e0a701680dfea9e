# A list entry stays above one that a node has kept

Area: Whole changes

**Found by** `list-entries-beside-a-held-one-land-in-order.py`, which failed now and then.

**Cause.** [A node keeps](list-entry-beside-a-voided-one-lands.md) an entry that was put beside one of a held change at the end of its stretch. If the entry under it had been kept first, that was below it.

**Fix.** Each line goes above the next line of its side that stands in the file.

**Test.** `checks/bugs/tests/whole/list-entry-stays-above-a-kept-one.py` waits for the first to be kept.

**Cost.** None in calls.
