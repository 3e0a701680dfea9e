# An empty copy lets seats on old disks call their answers complete

Area: The feed and the layout

**Found by** a reviewer of [an earlier fix](seats-on-old-disks-claim-no-complete-answer.md). The copy with the newer work was down.

**Cause.** By reading: every copy counts as assured, even one that started blank and has only what the old seats gave it.

**Fix.** None has been tried. A copy that started blank could be assured only through an assured seat, and seats could count only assured copies.

**Test.** `checks/bugs/tests/feed/empty-copy-assures-no-seats-on-old-disks.py`

**Cost.** None.
