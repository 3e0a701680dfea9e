# With one seat down, a restart of another stopped every whole change

Area: Whole changes

**Found by** a run at full size, and then by a tester on six nodes.

**Cause.** A seat that has restarted may be on an old disk, so its word counted only together with all the others'.

**Fix.** A seat whose machine has stayed up [resumes](../restarting-without-a-seat.md). After a reboot it cannot, and that page has the proof. Then, once the group has been unheard for 10 s, a whole change is refused before it is saved, with the admin's step.

**Test.** In `checks/bugs/tests/whole`: `changes-land-after-a-restart-while-a-seat-is-down.py` and `change-is-refused-at-once-after-a-reboot-while-a-seat-is-down.py`. `changes-land-after-a-reboot-while-a-seat-is-down.py` stays marked.

**Cost.** Each whole change takes the feed's lock once more.
