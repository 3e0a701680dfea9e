# A late edit stays if its hold stalls

Area: Whole changes

**Found by** reading [an earlier fix](whole-change-keeps-no-late-edit.md), and shown by a tester on nine nodes. Late edits displaced landed ones as a cut healed, while the disks of seven nodes stalled.
Changes to two files then landed on the late edits, in 14 to 21 of 32 files. The displaced work stayed in conflicts. Nothing is lost.

**Cause.** `Driver::await_mending` goes on after 1.5 s, whether the holds are saved or not.

**Fix.** None. The driver could wait for as long as a node says that its hold is unsaved. By reading, that is not enough: a driver asks only for 5 s after it has dealt with the late pack itself, and a stall can last longer.
A node also looks at no further packs while a hold is unsaved, so it cannot say which files are safe. One stalled disk would then stop changes in all of its shards.
A whole fix has each node tell all drivers of the files in which it owes a hold. That has not been tried.

**Test.** `checks/bugs/tests/whole/late-edit-gives-way-although-its-hold-stalls.py`, which is expected to fail.
