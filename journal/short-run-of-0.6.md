# The first run of 0.6 on separate machines

## The question

Does the cost of an operation hold on separate machines, now that files which are born together share a node, and does the door keep such a cluster from tipping when a node freezes?
One machine cannot say: its nodes share caches and a loopback, and its 32 cores are full at half of the brief's rate. Twelve nodes of four cores are the smallest cluster with several nodes in each region that can be compared with [0.4's 48 cores](first-run-on-separate-machines.md).

## The runs

They are of the release build of `3f728b87`, on 500,000 files, with round trips of 60, 100 and 150 ms, and a generator of eight cores in each region. Each was made once, in this order, on one cluster, by [`benches/hosts.py`](../docs/benchmark.md#from-a-list-of-hosts).
The machines were virtual, their traffic went through tunnels that use their cores, and processors may differ twofold. The hosts took up to a third of the time of four nodes, and about half of `west-2`'s.

| Offered | Landed a second | p99 | Busy cores of 48 | µs an operation | kB sent |
|---|---|---|---|---|---|
| `peak` at 10,000 for 100 s, with 20 s of profiling on every node, and then a freeze of 8 s | 9,922 | 5.5 s | 16.7 | 1,672 | 22 |
| `peak` at 10,000 for 45 s, calm | 9,983 | 471 ms | 16.2 | 1,621 | 22 |
| `peak` at 18,000 for 40 s | 14,121 | 26 s | 23.1 | 1,573 | 25 |
| `fleet` at 6,000 for 80 s, with a freeze of 8 s | 4,834 | 29 s | 18.6 | 3,777 | 46 |

No answer was wrong, and no change was seen half applied. Afterwards every acknowledged operation was found in every region, and each region's digests were those of a full replay of 3.1 million operations, which took 67 s.

## What they showed

- **The cost nearly holds, and overload no longer raises it.** An operation takes about 1,600 µs on twelve nodes, calm or not. 0.4 took 1,718 on six and 3,983 on 24. At that cost 30,000 a second is 48 busy cores.
  There were 0.9 calls between nodes for each operation of `peak`. A tenth of the profile is the kernel switching and waking threads, and the rest is as flat as on one machine.
- **One slow node sets its region's rate.** At 18,000, `west` landed 2,005 of its 5,400 while half of the cluster's cores were idle. Its slowest node shut its door, and the clients' edits for that node's files took up their hands.
  Clients did not take those reads to another region. We infer that this is because [a node sheds none while other regions call themselves overloaded](the-door.md), which one slow node in each brings about. No shard was moved off it either.
- **The door closes easily.** It allows landings to be only 35 ms late once a node's cores are 75% busy, and stolen time and a profiler count as busy. The first run's p99 was 3.8 s before its freeze, with reads held at doors on nodes that used a third of their cores. No run without the door was made, so we do not know what it spared.
- **`fleet` was behind before its freeze.** The node with the hot file was full at 200 edits a second, and gave away all its other shards. Conflicts read through other nodes (`peer_conflicts`, `conflict_by_id`, `log`) cost as much as all saves, and were put off 21,000 times.
  Up to 7,156 conflicts were open. The `north` generator lost a third of its time to its host, so that region's figures say little.

So the collapse has become a shortfall, but the brief's load is far off. The door has since been [changed for the second and third of these](the-door.md), and that has not been run on separate machines. Next come `fleet`'s reads of conflicts.
