# Nodes on a busy machine

**Problem.** On a machine whose cores other programs were using, a cluster landed a third of what it was offered while its nodes used 1.7 of their 8 cores.
Two runs of the check of promises also nearly stopped for four minutes there, with `overloaded` and no acknowledgements.

## Idle nodes put work off

Each node logged its [window](admission-window.md), its queues, and the share of their time that its threads had work. At a load of 150 on 32 cores, a thread took 4 to 9 ms to start, however little the node had to do.
The window adds up three such waits, so it was always near its target of 12 ms, and fell to about 20 calls. Most of those only waited for another region. The threads had work for 17% of their time.

A smaller window cannot shorten such a wait. So the waits for a thread now count by how busy the threads are: not at all below 40%, and fully from 80%. The waits for the view, and for a turn at slow work, always count.

Each pair ran at once on the same eight cores, with `peak` at 1,500 a second, and differed only in this and in the rests below.

| The waits count from; fully at | Load | Landed before; after | Reads put off | Median, in s |
|---|---|---|---|---|
| 40%; 80% | 146 | 451; 784 | 10,658; 2,670 | 4.1; 2.2 |
| 70%; 95% | 170 to 210 | 375; 770 | 10,785; 3,914 | 4.2; 2.5 |

Neither holds the rate on so busy a machine. Three nodes that overload two cores have threads that are busy for 70 to 80% of their time at the old target. We chose the first row because it leaves that case much as it was.

| Considered | Why not |
|---|---|
| Learning the least delay, and aiming above it | Half of a node's work comes from other regions, so a small window does not show the least. The aim would creep up, and one of 40 ms has collapsed before. |
| The least wait in a tick, as in CoDel | The first call of each packet never waits. |
| Only the waits for the view and for turns | Tried. On two cores a node then had 400 calls in hand, and mostly no window. |

## A low priority, with locks in hand

Checkouts, searches, digests, audits and the packs for a view that was behind ran on threads with a tenth of the usual weight. Requests wait for all of those but audits, or for the turns and memory that they hold.
All but the last take files' locks and the table's, and so did the end of a commit. The kernel stops such a thread anywhere, for as long as any program wants the core.

That work now runs at the usual priority, and rests between steps, with no lock in hand. The rest is up to nine times the processor time of the step, at most a second, and nothing while requests do not queue.
A read whose caller has gone also leaves the queue for memory, where it had stayed for 5 s.

By itself, with `peak` at 500 a second and a load of 250, the p99 was 905 and 422 ms before, and 766 and 416 after. That is within the noise.

## The four minutes

The low priority was a wrong guess at their cause. With 44 scenes at once on three cores, the cluster stopped after all its nodes were killed, with and without the two changes above.
Its cores were full, its queues short, and long reads held their half of the budget, at 20 MB each. Of one node's time, 57% went on reading packs from the disk, for pages of the log.

- After a restart no pack is in memory. A page of up to 1,024 operations read each pack by itself, and so unpacked its run again from the start. Wanted packs that lie close are now read together (`query/picking.rs`).
- Such a page took seconds, so it was asked of other regions too, and then again by its client. Nothing stopped the earlier copies: these calls between nodes did not count as long reads,
  and a node whose own caller had gone went on waiting for them. Both now end, and free their memory.

Before, the clients of two such runs had not finished after five minutes. With both fixes they had after 157 s, in one run at a somewhat lower load. The fixes were not measured apart.
The nodes still took 18 s to be ready after all were killed, against 22 and 45 before. Reading the cuts back was still going on two minutes later, so that run was not judged.

Two earlier tries did not show it. Their Python package was too old for the scenes, some of which ended early.

## What this could not measure

Three nodes on two of that machine's cores got so little of them that 300 a second did not hold. So seven runs of a burst at three times the capacity gave no verdict, before or after.
