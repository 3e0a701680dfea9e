# Dissolving a group

A seat was for good. A cluster that had grown could retire a group, but its three machines had to run for ever: they kept its packs, and voted on every layout.
The only way down was to restore a backup into a smaller cluster.

## Where the packs go

These were compared on paper.

| Option | Why not, or why |
|---|---|
| Give the seats to other nodes | A node has one seat, and its stream names its group. The nodes that stay have seats already. |
| Have an open group adopt the streams, as after a restore | Repair and loss would need no new case. But nodes with two layouts would disagree on a stream's group, in the stores and in every feed. |
| **Keep the group, with copies and no seats** | Chosen. Copies already fetch, scrub, repair and feed. A closed group never changes, so the layout can name all its packs, and that replaces the majority. |

So there are two layouts. The first adds copies, the *heirs*. The second notes the group's packs, and from then on its seats are no holders and no voters.
An heir on an empty or old disk knows from that note what it lacks, and is `recovering` until it has it. One sound heir is enough, where the seats needed two of three. If all lack a pack, the usual alarm is raised.

The command keeps no state, as the next step follows from the layout. It is not trusted either: the node that proposes the second layout asks every holder first.
Some holder must know the group to be closed, the note must have all that it had then, and every heir must have that synced, on a disk that is known to be no mount point.

The notes are entries among the nodes, as losses are, so a layout's bytes and the pact are unchanged.

## What the first plan missed

- **Seats keep other groups' copies.** With `regional` placement most do, and so does any heir. With only the seats let go, a cluster could have shrunk once and never again. So a dissolve hands those over too.
  A copy that writes wait for, in a cluster of two regions, stays: one could be acknowledged on its word just as it goes.
- **The vote on layouts** counted every group. Two dissolved groups of three would have blocked every later change.
- **A node with an earlier layout still asks the old seats.** A wiped one would have given an empty last word on a claim, and helped to declare the group's packs lost. It answers both from the note.
- **"Every seat has given its last word" is true of no seats.** An empty heir would have called itself current.
- **A cluster's directory forces its layout on nodes that were put back from snapshots.** With a dissolve in between, that would let go the only disks that have the packs. It no longer does.

## What is left out

- **A group of one seat** is refused. It never closes, since on an old disk it would take writes again with nobody to stop it.
- **A seat that was down before the group closed** must come back, or be replaced. The others cannot rule out that it still saves a pack.
- **Removed seats that start together on snapshots from before the retirement** are a working group, and what they save is lost. See below.
- Their logs are not deleted.

## Old seats on old disks

Three processes were put back on snapshots from before their group was dissolved, and started while the rest was down. They confirmed six writes. When the rest started, the alarm of a loss went up, and `accept-loss` gave up all six, though they were on three disks. A group that was only retired kept them.

| Option | Why not, or why |
|---|---|
| Take no writes after a start, until another group has been heard | A snapshot from before the cluster grew knows of no other group. And a region that restarts in a partition would stop. |
| Let the heirs take those packs | The note would no longer name all the group's packs, which is what stands in for a majority. |
| **Have `accept-loss` read them from the former seats** | Chosen. It already saves again what is given up and still on some disk. Writes stop until an admin has run it. |

The same rescues a group whose heirs have all lost their copies, while its former seats still have the logs. A removed node has no address, so nobody can ask it.

## What was run

All on four cores of a crowded machine.

| Check | Result |
|---|---|
| Nine processes shrink to three while nine agents land. The command is killed five times, a seat is down, and six disks are wiped. | No call failed, and all 1,490 files were there. `verify` passed, and so did an old token and a chain of backups. |
| The check of promises, with wiped disks and a dissolve, at 24 edits a second | Nothing broke. |
| The simulator | 300 seeds of the untidy cast, with 68 dissolves, kept the promises. |

While a hub copies, a complete answer at its leaves waits for heartbeats, since a holder hurries only its own store. That took 300 ms in the simulator.
The real cluster found one fault: with a node down, the command reported that node's closed port, and not what it was waiting for. It now asks one ready node.

Not tried: separate machines, and more than a few megabytes of history. So the cost of a long copy beside a full load is unknown.

## A fault must not replace others

Upgrades had been put into a fifth of the simulator's seeds. An upgrade mends most faults and restarts every node, so those seeds had lost part of what they tested.
Now every seed runs as it did before upgrades, and then again with an upgrade or a dissolve if it draws one. In the check of promises the dissolve comes last, for the same reason.
