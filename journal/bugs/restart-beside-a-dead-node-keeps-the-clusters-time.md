# A node that restarts beside a dead one keeps the cluster's time

Area: Keys

**Found by** a tester of clocks and partitions. A node whose clock was an hour slow restarted while one of three was down. It had no alarm, and landed an expired key's change.

**Cause.** Its correction was only in memory, and two clocks cannot outvote each other. The alarm needed an answer from every region.

**Fix.** A node tells its peers the time that it has kept, and one that hears too few clocks goes on from that. If none has kept one, clocks that differ raise the alarm, and a key that has expired by only one half gets `unavailable`.
Going by the later clock would tell a good key for good that it has expired. A correction on disk is wrong once the clock is set while the node is down. A node that has heard no other since it started still has only its own clock.

**Test.** `checks/bugs/tests/keys/restart-beside-a-dead-node-keeps-the-clusters-time.py`.

**Cost.** A peer's answer has one more number. While two halves differ, a key that ends between their times works at neither.
