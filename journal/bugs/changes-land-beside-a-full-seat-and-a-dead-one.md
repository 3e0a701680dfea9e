# Changes land beside a full seat and a dead one

Area: Whole changes

**Found by** a tester of faults. One seat of a group had a full disk, and another died. Changes to several files then stalled in every group.

**Cause.** A look for rivals waited for the third seat's unsaved packs. The dead seat might know them to be saved, and their driver might then go by a glance that had missed this change.

**Fix.** A driver goes by no glance for a pack that took 2 s to be saved. So a look need not wait for a seat that reports all its unsaved packs to be older. Both go by that seat's own clock.

**Test.** `checks/bugs/tests/whole/changes-land-beside-a-full-seat-and-a-dead-one.py`.

**Cost.** A report has one more field. Such a change takes one more round trip.
