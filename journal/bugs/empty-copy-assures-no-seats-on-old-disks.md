# An empty copy lets seats on old disks call their answers complete

Area: The feed and the layout

**Found by** a reviewer of [an earlier fix](seats-on-old-disks-claim-no-complete-answer.md). The copy with the newer work was down.

**Cause.** Every copy counted as assured, even one that started blank and had only what the old seats gave it.

**Fix.** A blank copy is assured as a seat is: by another copy, or by an assured seat. It stays blank until then, or its next start would assure everyone.

The script then restarted that copy, and found a second cause. A seat forgot that it had been blank, but not what it had held.

An assured seat's first answer now counts. It used to take a second, so a new copy would have called its answers incomplete for a moment.

**Test.** `checks/bugs/tests/feed/empty-copy-assures-no-seats-on-old-disks.py`

**Cost.** In that case tags and backups need `--at` in the empty copy's region too.
