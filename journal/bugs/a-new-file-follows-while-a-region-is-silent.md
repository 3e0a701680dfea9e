# A new file follows a move while a region is silent

Area: Whole changes

**Found by** a tester who checked a record of requests. A new file crossed a directory move just as a cut began. It landed in the old directory, and its result said nothing.

**Cause.** After such a file is saved, its client waits two seconds to hear from every group. If one was silent, it gave up.

**Fix.** It then asks its own node, which has heard of any move that was not made beyond the cut.

**Test.** [`new-file-follows-a-move-while-a-region-is-silent.py`](../../checks/bugs/tests/whole/new-file-follows-a-move-while-a-region-is-silent.py).

**Cost.** One more query of up to two seconds, when the first has failed. If there is a move to follow, the land waits for that as for any claim.
