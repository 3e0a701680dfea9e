# From a client's frame to a saved pack

## The problem

The nodes spent 1,100 to 1,400 µs on an operation of `peak`, and the target was 0.45 of that. About half of it lies between a client's frame and a saved pack, or in plain reads.
**This work does not come near that target.** By the sum of its stages it gains about 4%, which is within the noise of a whole run.

All figures are from four cores of a machine whose other work kept 50 to 80 threads runnable. Equal runs in turn differed by a tenth, and the p99 by up to four times.
So a change was judged by counts, by its stage's share of a profile, or by two clusters that ran at once. Round trips were 60, 100 and 150 ms, and no answer was wrong.

The profile is flat. Outside libraries and the kernel, no function has over 0.5% of its own. Each costs what it takes to fetch its code and data, which is why
an operation costs 1,500 µs at 800 a second, 1,000 at 1,800 and 800 at 3,200.

## What each change gained

| Change | Measured by | Before | After |
|---|---|---|---|
| Keeping the points of recent keys | µs a signature alone on a core, in batches of 4; 16; 128 | 22; 17.5; 15 | 18.5; 14; 11.5 |
| Sharing a large pack's signatures among threads | Not timed: no pack here was large enough | | |
| Packs at Zstandard's level 1 | The stage's µs, at 1,500 and then 1,800 a second | 29 | 19 |
| A lone edit's short way | The checks' µs, in the same two runs | 47 | 27 |
| | The nodes' allocations for an edit, in the simulator | Under its budget of 434 | 327 |
| One look-up for a caller's grant | Share of the profile | 1.0% | 0.4%. Admission's own look-up rose by 0.1%. |
| A quick read within its request's future | Allocations for an edit, with the row above | 327 | 318 |
| | Share of the profile | No change | |
| A tick of 12 ms, not 5.5 | The nodes' µs at 700 a second, side by side | 1,746 | 1,541 |

**Signatures.** The batch equation is now written out in `core/src/key.rs`, as the library's has no room for kept points. One that fails is still checked one by one with the library.
That would hide an equation which never holds, so a random test compares the two directly, with keys and commitments of mixed order.
We first gave each thread 64 signatures. That is the worst size: 16 to 18 µs each, against 12 from 96 on, where the library changes its method. A share now has at least 96.
The next version of the curve's library can use AVX-512, but only if the build assumes it, and that code had a security fix weeks before. It was not tried.

**The short way.** A call is classified once, and each kind has a module in `ingest/admit`. A lone edit takes the same steps as any other. It only skips the lists that order a call's operations,
and asks its file's image in place whether it is free. Any other answer sends it through the whole check. Both ask one function, and a random test holds them together.

**The tick.** By that pair, a pack costs about 700 µs whatever it holds: three syncs, and two or three calls. But half of a tick is added to every landing, and a longer landing meets more conflicts.
So a busy node that is alone in its region now waits up to a quarter of the round trip, and only until 48 operations have gathered. At 6,000 a second that should take the tick from 8 ms to 15, and save 2 to 3% for 3.5 ms.
From 6,000 a second at one node, and on an idle one, nothing changes. Those figures are reckoned, and were not measured. A node with neighbours waits for up to three ticks a write, and is left as it was.

## Threads that work in rounds

A thread that has run out of work could sleep out a round, so that one wake-up serves all that has come meanwhile. Earlier trials with two workers gained 10 to 15% that way. It was built, in `01b4687f`, and taken out again.

| Beside an unchanged cluster with four workers, at 800 a second | Nodes' µs | Context switches an operation | Median landing, ms |
|---|---|---|---|
| Rounds of 1 ms | 1,505; 1,472 | 12.7; 12.6 | 87; 86 |
| Rounds of 2 ms | 1,372; 1,375 | 12.7; 10.8 | 85; 87 |
| 1 ms, and eleven workers | 1,500; 1,509 | 12.8; 12.7 | 87; 87 |
| 1 ms, and two workers | 1,258; 1,222 | 9.6; 8.8 | 142; 134 |
| 2 ms, and one worker | 1,632; 1,313 | 15.4; 7.7 | 79; 90 |

Rounds gain only with so few workers that each is busy. Otherwise each round wakes further workers, which then look at the sockets in the others' rests.

A series with rounds, a long tick and three workers had made the p99 half as long again, and held 30% more edits. Of its parts, only too few workers does that here.
Offered 3,200 a second, four workers landed 3,131 and 2,609, two landed 2,373 and 2,154, and one 1,882 and 2,414. In the best run of each, 4, 8 and 8% of the edits were held.
Two more causes come from reading the code. That tick was scaled by the load after its limit, so it was 24 ms and not 15. And if a task arrives from another thread during a rest, Tokio skips the next look at sockets and timers, which can repeat round after round.

So the number of workers stays. Whether fewer help on a large idle machine, where each could keep a core to itself, cannot be shown on four busy cores.

## Changes to several files

All that a driver, its trials and its witness do is 2.8% of the profile, and a third of that is bringing files up to date, which the read-back needs anyway. The rest of a change's cost is in the view, and in its conflicts.
Its edits are exposed for two round trips and two ticks, so no work on the node shortens that by much. Nothing was changed.

## How far each stage is from its roofline

In µs an operation for three nodes together. The run at 2,400 a second was overloaded, so its packs and batches are nearer to those of a full machine.

| Stage | At 1,800 | At 2,400 | Roofline | Which is |
|---|---|---|---|---|
| Requests: frames, keys, the door, futures | 82 | 75 | 5 | 2.5 calls, each with a hash and a few look-ups |
| Decoding and hashing | 26 | 18 | 5 | 22 lines, a hash each |
| Admission's checks | 35 | 30 | 3 | A dozen misses of the cache |
| Signatures and the packer | 36 | About 20 | 11 | The largest batches |
| A pack's compression | 19 | 9 | 3 | 1.1 kB at 400 MB a second |
| Syncs; replication | 47; 96 | 26; 42 | 10 in all | Packs of 64 |
| Reading; encoding answers | 50; 16 | 40; 16 | 8 | Four files, and 17 kB copied once |
| TLS and sockets | 49 | 25 | 12 | 19 kB encrypted, and copied by the kernel |
| Waking threads | 92 | 30 | 0 | |

The rooflines are estimates. The packer's own task took 23 µs an operation in the second run, of which 10 were signatures.
Handling requests and admitting edits now make few of the nodes' allocations. A quarter of those come from decoding an edit into one form and converting it to another, which each node does for its pack, its log and its image.

The allocator takes 5.1% of the profile. With larger caches for each thread it took 5.0%, and with those emptied less often 4.6%. That is not worth memory in each of a hundred threads.

## The whole

`3d0fdeac` has this work, and that on conflicts and on the view so far. Against the start of 0.6, one run each at 2,500 a second gave 902 µs for 959, a median of 88 ms for 114, and a p99 of 246 for 301. `ogv verify` passed.
Side by side at 900 a second the two gave 1,614 for 1,469, 1,539 for 1,541, and 1,529 for 1,628. There the old one fell behind twice, which makes larger batches. So on these cores no gain in the whole is beyond the noise.
