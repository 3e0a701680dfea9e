# A busy cluster keeps its rate when its disks turn slow

Area: Crashes and limits

A tester of hot spots found that disks which had turned slow landed a quarter less than disks which always were, with a third of each core idle.

**Cause.** The door excused three syncs in a landing's time, but not in its two other measures: how long a save takes, and how long its read-back does. With syncs of 100 ms the first was four times its target, on any node that was busy enough for it to count.
Landings were also allowed to vary only by a third of what they had taken on quick disks.

**Fix.** The syncs come out of all three, and the allowance is a third of the time with them. They still count towards a node's pressure, since another node has another disk.

**Tests.** `a_slow_disk_shuts_no_door_however_busy_the_node_is` in `crates/node`, and the script of this name.

**Cost.** On such disks a true overload is let queue for 100 ms longer.
