# Seats on old disks claim no complete answer

Area: The feed and the layout

**Found by** reading [the fix for empty seats](backup-is-whole-while-a-region-copies-back.md). A region's one seat started on a snapshot while its copy was down. `latest` and a backup were then complete without acknowledged work.

**Cause.** A starting seat waits only for the copies within reach.

**Fix.** A seat is *assured* once it has all that a copy had, or that an assured seat had. The feed says with each round whether its seats are. If not, clients are told that the answer is incomplete.

To give no word at all was simpler. But a home region that restarts in a partition would then land no change to several files, although old disks on all its seats are outside the fault model.

**Test.** `checks/bugs/tests/feed/seats-on-old-disks-claim-no-complete-answer.py`.

**Cost.** If all of a group's seats restart while all its copies are down, tags and backups need `--at` until one is back. Reports and the feed's news have one more byte.
