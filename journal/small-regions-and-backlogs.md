# Small regions, backlogs and filling disks

[Hubs and leaves](hubs-and-ticks.md) were designed for hundreds of machines. This records what changed when we looked at 18 and 24, the sizes of the main runs.
All figures are from one shared machine that was busy with other work, one run each. Counts are firm, and times are rough.

## No leaves up to eight nodes

With six nodes in a region, the plan had four hubs and two leaves. Two hubs therefore sealed their own writes and a leaf's, and two only their own. In a run of the peak, the
first two groups stored 1.9 times as much as the others, a third of everything each. At 650 bytes an operation and 80 million, that is 17 GB of packs before the view, on disks of 25 GB.

| Option | Largest group | Verdict |
|---|---|---|
| Four hubs, and fewer shards for those with a leaf | 33% | On paper no gain: the leaf's writes are most of the excess. |
| Give each region's leaves other hubs | About 29% | It depends on which region is busy. |
| Three hubs and three leaves | 33% | Even, and too large. |
| Leaves spread their writes over all hubs | 25% | A leaf then has as many links as a hub. |
| **Six hubs** | **17%** | Built. |

| 18 nodes, 700 a second, round trips of 60, 100 and 150 ms | Four hubs a region | Six, and speaking at once |
|---|---|---|
| Beyond the nearest round trip, one file: median; p99 | 13.8; 29.2 ms | 13.2; 24.6 ms |
| Several files, p99 in round trips | 5.5 | 5.2 |
| Packets between nodes a second | 11,700 | 17,700 |
| Cores | 3.9 | 4.6 |

So it costs half as many packets again. That cost is for each tick, so at 30,000 a second it should be about 0.2 packets an operation, which we could not run. The other way to that
latency was a shorter tick: a write at a leaf waits for three ticks, and one at a hub for one. By count, the two cost the same at eight to ten nodes, so leaves start at nine.

**A view must not be ahead of its neighbours.** A holder gave its own view each pack at once, and the other nodes up to a tick and a half later. A client that read there got a token
that its next node had to wait for. Now a hub has one moment for all its links and its own view. We changed both things together, so the table does not say which gave what.

## Decoding

A holder hashed every line of every operation to get its id, in each of three regions, although the writer knew it. We had rejected sending ids as dearer than hashing. With format 2's
salted hash for each line that is no longer so: hashing and the check of the encoding were 2.6% of a node's time, and ids are about 6% more bytes between regions. They are a label on the push,
which is never stored, so a pack that is fetched is decoded in full. `verify` hashes everything again, so a wrong label would show there.

After a cut, each view of a region fetched the backlog from each holder, which decoded it again every time. A holder now notices two views close together, cuts whole parcels once, and keeps them. Cutting whole
for a single view would cost more, which is why it waits for the second. We have no figure for this at a full backlog. With 104,000 operations, four views that were rebuilt together took 2.5 to 3.0 s of processor time each,
with the decoding. One alone took 2.7 s, and its three neighbours 0.2 s each.

## A filling disk

The watcher that moves shards also retires a group whose disk is filling. It asks two things first. The node's own data must be what fills the disk, so that a stranger's file on a shared disk changes no layout. And another
group must have twice the room, so that a cluster which is evenly full does not retire one group after another. This is tested on made-up loads only.

Moves for load now wait longer as history grows, and never begin while a node is down. A move costs in proportion to history, so it is only worth making once the crowding has cost about as much.

## A frozen node

In the simulator, with a round trip of 62 ms, twelve nodes and 36 busy agents, a frozen node or a lost power supply cost the slowest landing 197 ms, and a killed process 127. Both placements gave the same. About 110 ms of that is
simply reading and writing in another region.

Real processes first gave 930 to 970 ms. A client learnt its patience for a ping from its slowest calls, up to a second, so a few large reads or a starved machine hid a freeze. Slow calls now stretch it to 75 ms at most, and only false
alarms go further. We cannot say how much of the 930 that was: the same build gave 310 ms at a lower rate, when the nodes were not short of cores.

**A wrong guess.** Twice, freezing one node doubled the median of every region, and we looked for a cause in the feed. At a lower rate it did not happen. The extra work of the failure had filled the eight threads that all nodes shared.

## One estimate of health

Heartbeats on feed links, and pings where there is no such link, now make one judgement, which every call and fetch between nodes uses. Two other judges stay, because they answer other questions.
A connection's three silent ticks decide when to dial again. A store's 1.2 s decide whether a majority is there, and also catch a seat that answers pings while its disk hangs. A false alarm there refuses writes, so it must be slow.

## Memory

`benches/overload.py` gives three nodes a limit of 2 GiB and one thread for requests, and reports the most that any took. Nothing but the node enforces that limit there.

| Scene, in this order on one cluster | First run, MiB | After the first fix below |
|---|---|---|
| 1,500 a second | 411 | 421 |
| 20,000 a second, of which 1,000 to 1,600 landed | 1,355 | 1,179 |
| 32 readers of a 200 MiB file | 1,608 | 1,446 |
| Overload, a reformatting, large reads, `verify`, a backup, a log and a search at once | **2,312** | 1,690 |
| 200 command lines at a time | 1,321 | Not run |

**An operation kept its pack.** Half of the page faults in the mixed scene were packs being unpacked. A fetched operation was a slice of its pack, so one answer could hold 1,024 packs of a megabyte, outside
the budget. It is copied now. Another run before that fix peaked at 1,578, so the table alone does not prove that this was the cause.

**Those who waited took the room.** When 4,710 clients lost their connections at once, the cluster never settled: each node went on taking about 10,000 requests a second, and refused even `status` at times. After a restart
every watcher must list its conflicts again. Each such call held 256 KB of the budget while it waited for 20 MB to work in, so a thousand waiters left room for nobody. All gave up after 5 s, and came again. That weight now counts only against the key's share.

That ended the standstill, and not the storm. Two minutes after the restart, each node was still using a whole core on those lists, and turning calls away. We did not see it settle. Before that fix, landings went on beside it, with the slowest taking 4 to 6 s,
and memory stayed under 450 MiB. What would close it is notices that outlive a restart, or a catch-up that costs what it returns.

**Not explained.** At rest after an overload, a node with 240 MiB in its caches had 850 to 1,080 MiB. Purging at once gave the lower figure, and huge pages were off, so the rest is fragmentation or weights that are too low.

## Restarts

After 0, 300 and 1,200 restarts, each with a write, `log -n5` took 22, 25 and 16 ms, and a token had 57, 44 and 31 characters (`benches/restarts.py`).
