# Restarting while a seat is down

## The problem

In [run L](where-the-time-goes.md) all nodes were restarted, and one stayed down. The other two seats of its group stayed `recovering`, and no change to several files landed in the whole cluster.
Such a change must see all that every group has acknowledged. A seat that has restarted may be on an older copy of its disk, so its word counted only together with all the others'.

## Why the disks cannot settle it

Stop seats A, B and C, and copy A's disk. Start A and C, and land a change. Stop both, put A's copy back, and start A and B.
Their disks are now just as if the middle step had never been. If two seats may go on by their disks alone, A and C have published one change, and A and B publish its rival. So the evidence must be outside the disk.

| Option | Why not |
|---|---|
| Trust a disk that has all that the other seat remembers of it | The other seat may have been down or behind, as B is above. |
| A note of a clean stop | It is in the copy too. And a node is usually killed. |
| Such a note in the node's folder | It outlives a reboot, but goes back with a snapshot of the whole machine. To keep the tally there would also take a second sync before each vote. |
| An admin's word that a disk is current | Not built. It would need no third machine, but it is a new command, and a wrong word gives two published rivals. |
| Ask the views of other groups' nodes | A pack is acknowledged before they have it, and three nodes have no others. |
| Inode numbers and times of change | A snapshot of the file system keeps them. |
| Four seats, with a majority of three | It is the known cure for one old disk beside one dead seat. Every write would wait for the farthest of three regions. |
| **A tally in the machine's memory** | Built |

## Why the seat that stayed up cannot settle it

Let B run throughout, let C fall silent, and let A reboot. B last heard from A's old process at some moment. Two stories then fit all that A and B know.

1. C has died, and A has rebooted.
2. C is only cut off from B. Just after that moment, A and C saved a change. Then A was put back to a snapshot of that moment, and C died.

B's having been current does not part them, as the change came after its last word from A. It would take a promise from A, made to B in advance, to vote for nothing of C's before it has told B.
That is a lease. It needs a new message between stores, which no node may send before a new feature level, and A and C would then wait out the lease whenever B fails. It would not help if B had rebooted too.

So this is open, and not impossible. Story 2 also takes two faults, an old disk and a stopped seat. To give no wrong answer then is a choice: a stopped node may cost time, and never a right answer.

## What was built

A seat that has all that was counted on its behalf notes each log's length in `/dev/shm`, after the sync and before the vote. That is one write of 16 bytes to memory for each sync.
If the next process finds as much on the disk, the restart has lost nothing that a pause would have kept. It is ready once a majority has voted for what it holds.

A machine that was replaced still has its tally. So a seat that resumes takes the incarnation right after its last, and not the next generation. Any peer that has met the replacement then fences it.

The store's random faults run a second time with memories that stay, beside empty and old disks. The simulator keeps a machine's memory when a process is killed, and for half of the lost disks.

## What a second look found

- **A tally can be out of date.** A seat ran once with another `/dev/shm`, saved a file, and was put back on its older disk. The first tally vouched for that, and a complete answer lacked the file.
  Each start now writes a random name into the node's folder and beside the tally, and a tally counts only if the two agree. A read-only `/dev/shm`, which had stopped the start, now only costs the tally.
- **One unmarked copy stopped its region** after a restart in a partition, with no alarm. It could not tell which of its packs a lasting disk had, so it gave views none.
  Reading them all could spoil a token, and the catalog is up to 2 s old. So such a copy now takes only packs that a lasting disk has.

## What is left

- A tally cannot know of a run on another machine. If the first machine returns with its memory and its disk, and no seat that met that run is up, it resumes.
  It and its peer then see just what they would after a pause, so no rule of theirs can tell. A process that was only paused has the same hole, with no tally. So a replaced machine must stay off.
  To have no new process vote before it has met every seat would close it, and would stop all writes after a reboot beside a missing seat. So [only one on an empty disk waits](bugs/replaced-machine-that-returns.md), which is how the manual replaces a machine.
  One on a copy of the disk looks like a reboot. `machine-that-returns-after-its-clone-vouches-for-no-old-disk.py` shows that, and is marked.
  A tally that expires would close it too, if each start without one waited as long before it voted. That must be longer than a restart, so a reboot beside a missing seat would stop writes for about a minute.
  To have a seat resume only beside one that has stayed up would fail run L, and would miss a seat that was only cut off.
- A tally has no checksum. One that is cut short by hand vouches for too much.
- A snapshot of a virtual machine with its memory takes the tally back too, and is like a pause that has forgotten its end.
- After a reboot or a loss of power, in a new container, or with a read-only folder, there is no tally. Whole changes are then refused until the third seat or its replacement runs, for the reasons above.
- A seat that resumes casts no vote on layouts until it has met its group, so its node still shows `recovering`. Its promises are in no tally.
