# A copy has its own line once, if a drop is reversed

Area: Working copies

**Found by** a tester of the clients. Bob merged his held insertion as `bob ada`. It was dropped, and he synced. The drop was undone and all was kept, as `ada bob`. His next `sync --merge` gave `bob ada bob`, which landed. 0.2.0 does the same.

**Cause.** A sync forgot recalled edits once they were no longer held, even dropped ones that the file still said. When their lines arrived, the merge took them for someone else's.

**Fix.** The copy keeps dropped edits on record until the file is landed or discarded, or a sync brings their lines. A block of those lines counts as shared only if the local file has gained that whole block too.
Treating them as recalled edits would have been shorter, but would take a line that the author removed after the drop for a deletion of the kept one.

**Test.** [`dropped-line-that-comes-back-is-there-once.py`](../checks/bugs/tests/copies/dropped-line-that-comes-back-is-there-once.py).

**Cost.** A sync reads each file that has such a record. The record follows the other fields of the copy's state, so an older `ogv` cannot open the copy while there is one.
If the author has changed the block since, the merge has both versions, or marks them. A change that was dropped only in part of one file is not recorded.
Its line can still be doubled, as [`partly-dropped-line-that-comes-back-is-there-once.py`](../checks/bugs/tests/copies/partly-dropped-line-that-comes-back-is-there-once.py) shows.
