# A new group made all answers incomplete while its copy was down

Area: The feed and the layout

**Found by** a reviewer of [an earlier fix](seats-on-old-disks-claim-no-complete-answer.md). Backups failed after `cluster retire` with one node down.

**Cause.** The new group's seats waited for a copy's word that their disks are not old.

**Fix.** A seat of a group that was opened while its node served is assured from the start.

**Test.** `checks/bugs/tests/feed/new-group-gives-complete-answers-while-its-copy-is-down.py`

**Cost.** None.
