# Slow and thawed nodes

**Problem.** On [separate machines](first-run-on-separate-machines.md), six nodes never regained their pace after one had been frozen for 8 s, and the freeze itself stalled a region for 1.1 s.
On 24 machines, a node that lost a third of its cores to the host took its region down to a fifth of its rate, while half of the cluster's cores were idle.

**Method.** Each node has one core of a busy machine, with round trips of 60, 100 and 150 ms, and `peak` on 80,000 files. East's nodes are then 70 to 85% busy. A node is slowed by stopping it for part of every 8 or 20 ms.
Times are for one file, beyond the nearest round trip. Each figure is from one run. With six nodes the generator shared its cores with compilers.

## The loop

The reports of those runs showed that what was let in still landed in 120 ms. All the waiting was at one node's door.

1. A node's queue passed the [window's](admission-window.md) target of 12 ms. A host that takes its cores away does that at any load, and so does a view's backlog.
2. The window shrank by 15% a tick until the queue was gone. Half of a node's work comes from other regions, so that took long, and the window fell to a few dozen calls.
3. Calls were told to come back at that rate, up to 10 s later. Every client of the region soon had all its operations asleep on that node, and the other nodes went idle.
4. The backlog then kept the node overloaded. Nobody asked another region, since failing over had once caused a storm of retries.

The stall had another cause. A ping may wait behind a large message, so a client excused a node's silence for a second after any part of one. On a busy connection, some large message has always just arrived.
Now only one that is still on its way counts.

## The design

- **Pressure.** Each node steers the share of its clients that should go elsewhere, and says it in every answer. A client moves if its own lot is below the *difference* between two nodes' pressures.
  Nothing is refused or sent twice, but for one early return of a call that was put off. When all nodes are overloaded the difference is nothing. A client's read and write go the same way, so a cold file is loaded once.
- **A longer queue.** The window aims at 25 ms, and the pressure at 16. Moving costs an edit two round trips, so a shorter queue is not worth leaving. A target of 40 ms had collapsed before, because the queue stood between the stages of a write. That time now counts too.
- **The window waits for its effect,** once the door lets in under 60% of its recent rate.
- **A node with a backlog refuses its peers at once,** as a view and as a witness. A witness no longer adds its admission delay before it ends a dead driver's attempt.
- **Nodes ask a late node last.**

## Results

| Scene | Before | After | With |
|---|---|---|---|
| Three nodes at 1,800 a second; one has 55 to 60% of its core for 14 s | 1,200 to 1,400 landed. The p99 rose to 10 s, and was there 6 s later. | All landed. The p99 was 110 to 430 ms, and 78 ms 2 s later. | The pressure and the waiting window, at the old target |
| Six nodes at 2,500; one is frozen for 8 s | 16 s after the thaw, 2,000 landed with a p99 of 6.5 s. That was a somewhat older build, on 30,000 files. | 6 s after the thaw, all landed with a p99 of 142 ms. | The same, and the refusals |
| The slowest edit as a node freezes | 1.3 to 1.8 s, on six nodes | 382 ms on three, of which 120 are the detour | The mended excuse |
| Three nodes, offered 6,000 | 2,320 landed, on 87% of the cores, and 4.3% were held | 2,660, on 95%, and 6.6% held | The target of 25 ms. With 40 ms: 2,430 on 97%. |
| Six nodes at 2,200; one has a fifth of its core, and its view falls behind | From 6 to 12 s on, the p99 was 1.8 to 2.0 s | 0.65 s | Asking a late node last, and the feed's part below. With a third of the core that gained nothing. |

After a kill and a restart, three nodes at 1,800 landed all throughout, and had their p99 back 8 s after the start. With a lost disk, six nodes at 2,000 landed all, and the worst p99 was 472 ms.
The waiting window and the refusals were not measured by themselves. Slow writes raise the pressure even while threads are idle, which is meant for a slow disk, and was not tried with one.

A burst at three times the capacity, [as before](admission-window.md), gave these as burst / after, against aims of 85 / 90. With `peak`: 115 / 101. With `fleet`: 110 / 103, 109 / **89** and 111 / **81**, and at the old target **78** / 138.
So `fleet` still misses in some runs. For 20 s after its burst the cores stay full with what that left behind, and watchers' notices are the largest part. These runs lack the later work on conflicts.

On 24 machines at 30,000 a second, some views stayed 300 packs behind, though applying took only 7 to 9% of their nodes' time. We infer that each batch mostly waited for threads, so a batch may now have 1 MiB, and not 256 KiB. That was not measured.

## Wrong guesses, and what is left

- We first looked for the thaw's loop in the feed and the store, as the neighbour had blamed its view. Both were level within 2 s.
- A p99 of 6 to 9 s near a node's return looked like a cold cache. The slow calls were first reads, and ended at 10 s, the longest admission delay. We infer that they had gone to a slow node of another region. A local restart showed nothing like it.
- Neighbours of a late node also took its group's packs from another region (`6d9bda29`). Their reads were no quicker: 47 ms against 26. On separate machines it is mostly the view that is late, and not the feed, so we took that out.
- Having the node refuse those who should leave was not built. It costs a call each time, and cannot know whether the other node has room.
- The pressure takes about a second to rise, so a node that suddenly has a third of its speed still gives a p99 of over a second for about 4 s. Changes that it drives can then take 10 s.
- A thawed node takes clients back while it still reduces the files that it missed, and sheds them again for a few seconds.
- Watches do not follow the pressure.
