# Mounting two late volumes hid what their seats had saved

Area: Backups

**Found by** a tester of storage. Two seats of three started on their mount points and copied from the third. That one went down, they acknowledged a write, and the volumes were mounted over it.

**Cause.** Nothing tells a mount point from a disk that replaces a lost one. And an old disk that starts beside another old disk cannot know that either had a successor.

**Fix.** A disk that began empty and unmarked is provisional, and says so in its reports. While most seats are, a pack enters a frontier only once some other disk has synced it, be that a seat's or a copy's. An admin's mark ends that.
Votes are unchanged: the rule holds back only the announcement, which is what acknowledgements, views and tokens follow. Copies take only packs that are saved, so a rule in the votes would have needed a second kind of "saved".

| Option | Why not |
|---|---|
| Take no writes until an admin marks the disks | It is as safe, and less code. But a lost region could not write until a person came. |
| Let the third holder tell a returning disk that it has had a successor | That holder is down in just the case that matters, and the write is hidden all the same. |
| Note the newest disk in the node's folder | The same, and a fresh or read-only folder has no note. |
| Keep every unmarked disk provisional, even one that came alone | It also covers two seats that start on their mount points weeks apart. But a group whose disks have all been replaced in turn, as is usual, would stop. |

**Cost.** Until the marks, the group cannot lose its last older holder without stopping, and a region that was replaced writes at the distance of another. A sound group pays nothing.

An older test replaces one of two regions, loses the other, and expects `cluster outlive machine` to let the first write. That command accepts just this risk, so seats that are running take it as a mark.

**Two more ways.** A second tester lost 16 acknowledged files with seats that started on mount points in turn, each after the last was `ready`, and so passed for replaced disks. Leaves that a rebalance seated on their mount points lost work too.
The cause above is only true of the directory: the machine can know. So the node's folder now notes where the data's volume is mounted, and the node refuses to start while nothing is mounted there. A disk that is mounted in the old one's place needs no person.
The note goes by devices, and not by the table of mounts, since the unit's sandbox binds the directory onto itself whether or not the volume is there.

**The end of the kind.** A folder that is read-only, or fresh at each start, has no note, and both losses remained there. Each came from a way in which a disk became lasting with nobody's word:
as its group's only empty one, or as a seat of a new group. Those are gone, and so is the mark that `cluster outlive machine` implied. Only `--new-disk` makes an empty disk last, which is the table's last option.
Its cost is met by an alarm once most seats are unmarked, and by letting a running node take the mark. `cluster up` marks a data directory that is missing from its own folder, since a mount point would be there, and never most of a group's.

| Other option | Why not |
|---|---|
| Refuse to start on an unmarked empty directory | It would delete all of this. But one lost disk would keep its group without a spare until a person came. |
| Count no vote of an unmarked disk | A group with one replaced disk could then not stand a restart. |
| Have peers remember where each node's volume was mounted | It is the note's guess in another place. In a container the directory is always a mount. |

The note stays, for what no mark can tell: an older copy of the data beneath the mount.
An unmarked copy that restarts while its region is cut off offers none of its packs until the heal, as it does not keep how many of them a lasting disk had.

The simulator had marked every disk at its second start, and any disk of a group whose packs no running view had. Now a replaced disk stays unmarked until an alarm asks. The alarm about founding is heeded only if the group has never had a pack, and has no marked majority.

Seats that begin empty *together* have since come to [take no writes](mount-points-speak-for-no-volume.md), which is the first table's first option.

**Test.** `checks/bugs/tests/backups/two-late-volumes-lose-no-write.py`; `crates/store/tests/store/founding.rs`, for five shapes of group; and the simulator's story `late_volumes_hide_no_acknowledged_write`. The four scripts there that are named for `mount-points` use real mounts.
