# A late edit stays after a staggered restart

Area: Whole changes

**Found by** a tester of the fixes for late edits.

**Cause.** In `Past::late`, the newest moment is fresh while the one that has stood is from before the restart.

**Fix.** A node counts as having been away then too, so it asks the seats whether the pack is only just saved, and goes by when the two rivals were sealed.
We did not widen `is_old`, as first planned. That also keeps a node from holding a late edit on which others have built.

**Cost.** For 1.5 s longer after a restart or an outage, a node asks about each new pack.

**Test.** `checks/bugs/tests/whole/late-edit-gives-way-after-a-staggered-restart.py`.
