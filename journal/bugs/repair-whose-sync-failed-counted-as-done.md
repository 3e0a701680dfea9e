# A repair whose sync had failed counted as done

Area: The feed and the layout

**Found by** the simulator, with seed 771000094. A record rotted on one of two seats, whose syncs then failed. After its scrub had counted two passes, that seat lost power and the other its disk. The pack was gone.
We first took it for two faults at once. But the manual allows the second once a pass has been counted, so it was a real loss.

**Cause.** The repair had reached the page cache before its sync failed. The next pass read the sound bytes from there, cleared the alarm and counted itself.

**Fix.** After a failed repair the log is dropped from the page cache, so the scrub reads what the disk has. The simulated disk now models that.
A list of unfinished repairs in memory would not outlive the process, as the cache does. To spoil the record again could destroy a sound one after a passing read error.

**Test.** `a_repair_whose_sync_has_failed_is_made_again` in the store, and the seed in `crates/sim/tests`.

**Cost.** While its disk fails, that node cannot read the damaged pack, and reads the rest of that log from the disk again.
