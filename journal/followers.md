# Followers

## The problem

A plan seated every node and gave each its own shards. Every view pulled a feed from every group, and asked each
group's other holders how far they were four times a second. That is quadratic. With 198 empty processes on one machine
it made 66 groups and 38,415 connections, took 13.3 s to start, and used 17 cores to do nothing. At 1,000 it would have
been 333 groups and 333,000 feeds, with up to 999 streams in a token.

With followers, the same 198 had 4,662 connections, started in 1.5 s and idled on 4.7 cores. The machine was busy with
other work both times. Figures for each role are [below](#each-roles-cost-on-one-machine).

## Choices

Only one design was built. The alternatives were weighed, not measured.

- **The role is derived, not stored.** A node with no packs follows the first node of its region that has its shards.
  So the layout's format is unchanged, no layout can name a wrong leader, and there are no chains.
- **32 sets a region.** A store serves a feed to every set in its region, and is the busiest process already. With 64
  it would serve twice as many. With 16, clusters of 49 to 96 nodes would have stopped dividing their files.
- **The follower sends its cut, not a cursor.** That is some hundreds of bytes a call, and nearly all that an idle
  follower sends. In return the leader keeps nothing for each follower, and a restart of either, or a spell on the
  stores, needs no special case. Batches are encoded once, and found by a binary search on the cuts that they lead to.
- **Falling back is by group.** A leader that is cut off from a store still answers promptly, so a timeout alone would
  leave its followers stale for good. So the leader names the groups that it is late with, and only those feeds wake.
- **A starting follower waits for its leader**, 3 s if it is absent and 20 s if it is starting too. Otherwise every cold
  start would be a fall-back of the whole cluster.
- **Audits leave out other followers.** A follower copies its leader's slices, faults included, so it would confirm a
  wrong leader. And every node of a set comparing with every other is quadratic.
- **A client process uses four nodes of a set.** One would leave most followers idle under a few large processes. All
  would mean a connection to every node of the region.

## The collapse at 1,000, and its two causes

The first version did not get through an import on 1,000 processes ([the full run](full-run.md)). 240 processes on six cores, with the
usual 16 groups, failed the same way, and did not recover once the import was stopped: all 144 followers were still on the stores minutes later.

**The herd.** A leader called itself late after one busy second, and its followers then each pulled 16 feeds. Now:

- Late means that no holder of a group could be reached. A first fix counted 3 s without an answer, and slow stores still drew
  6 feeds from the average follower during an import. Slowness now counts only after 30 s.
- Only the deputy goes to the stores for a failed leader, so they serve at most twice their usual feeds. An election would have
  needed state; the deputy is derived from the layout, as the leader is.
- A follower that has fallen off the ring waits for its leader to give it a turn. The leader could have cut old slices for it, but only by
  pulling the same bytes from the same stores. The ring now keeps a cut for each run of batches that is sent together, and not for each batch.

**The handshakes.** We expected that to be all, and the cluster then failed even to start. A store's profile was 70% elliptic-curve
arithmetic, and the machine had 142,000 sockets that their callers had closed. A silent link dials again every 500 ms, and gives up
on each attempt before a starved node gets to it. The certificates were P-384, which is the library's default and which nobody had chosen.
Now keys are P-256, a caller opens no second socket to a node that has taken one, and a node drops closed sockets unanswered.
With those, the 240 started in 1.8 s and got through the import.

**Polling.** The 240 used 5.4 of their 6 cores when idle, nine tenths of it in feeds and comparisons of holders. A group that has been
quiet for 2 s is now asked once a second, which left 2.4 cores. The price is that a frozen holder of such a group is noticed after about a second.
A follower's cost is mostly waking up, so it asks every 25 ms where it asked every 10, and sooner only for a reader that waits.

## Under faults

One simulator seed in four gives the first node one or two followers, half of those with a ring of 2,000 bytes so that it forgets.
The second follower at once showed that a layout's confirmations were matched to the wrong nodes.

On 240 processes with nine followers to a leader, at 100 operations a second, one leader was killed, another frozen, and all the followers
of a third restarted on empty disks. Only the two deputies went to the stores. No operation failed, no answer was wrong, the longest stall
was 583 ms, and every region then equalled a full replay. The frozen leader's deputy needed more than 2 s, since a silent link keeps its calls;
a follower now gives such a call up.

## What is left

- With 40 processes to a core, an import still starves leaders until their links fall silent, and so sends deputies to the stores: the average follower
  peaked at 7 feeds of 16 (two in three were deputies there), and a store at 1.3 GiB. It ends, and they return.
- Followers add room for reads only. They do not check signatures for the stores.
- Every node still takes each pack's header and every name, so that work grows with nodes times packs.
- A store decodes a pack again for each view that is catching up, which is most of the cost of an import at this size.
- Turns at the stores are tested in a unit test and the simulator. No run of real processes set out to overflow a ring.

## Each role's cost on one machine

240 node processes in three regions, squeezed onto six cores of a machine that was busy with other work, so times are noisy. There was no delay
between regions. Each had a 96 MiB cache and `MIMALLOC_ALLOW_THP=0`, and a follower had one worker thread and the others two. The load was
`ogv bench --files 10000 --clients 600`, and the figures are means from `/metrics`, from one run each.

| With 16 groups, each process | 48 stores | 48 other leaders | 144 followers |
|---|---|---|---|
| Idle and empty: share of a core | 2.4% | 1.0% | 0.3% |
| Idle and empty: memory | 36 MiB | 32 MiB | 31 MiB |
| Idle and empty: sent to nodes | 1.5 kB/s | 0.5 kB/s | 0.1 kB/s |
| Most memory during the import, which took 73 s | 649 MiB, and 1,327 at worst | 80 MiB | 66 MiB |

That shape fills the six cores at 40 operations a second. So rates were compared with the limits of a plan lowered to 4 groups and
8 sets a region, which gives each leader nine followers, as 1,000 nodes have.

| | 12 stores alone | With 12 leaders and 216 followers | The same, nearly saturated |
|---|---|---|---|
| Landed a second | 97 | 97 | 296 |
| p99 from submit to landed | 11 ms | 64 ms | 1,229 ms |
| Cores in use, of 6 | 0.8 | 4.2 | 5.5 |
| A follower's share of a core | | 1.1% | 1.5% |
| A reader's largest token | 96 bytes | 108 bytes | 118 bytes |

## At full size

1,000 processes on 125 machines of 16 GiB took the import of 1.5 million files in 43 s, and then the peak. In the first of two runs, two stores grew to 7 and 8.5 GiB during the import, and the kernel
killed them; no operation failed. We blamed a setting that kept freed memory for 10 s. Without it they still reached 3.6 to 5.3 GiB, against 1.1 for a follower, and one had 239 threads:
three for each of 32 feeds that were catching up, at a low priority, each with its own heap. `79f729b` lets six cut at once. It came after both runs, so what it saves is not measured.

Followers cost what they should, and that is much: each applies all that its leader does, so the cluster used 158 cores where 48 nodes used 33.
