# What held up a change when a node froze

## The problem

With one of 24 nodes frozen, a change to several files stalled for up to 2.3 s. Ending the frozen driver's attempts at once left 1.5 s, for no known cause. The aim is under a second, and 350 ms for one file.

## Finding it

The simulator showed it in seconds, once its agents changed several shared files (`crates/sim/src/stories/stalls.rs`). We printed each step of each driver with the simulated time, and read those of the slowest changes.
Round trips are about 60 ms. Each figure is the longest whole change, with its reads, over six faults that come 8 s apart. A calm one takes up to 200 ms, or 360 among rivals.

We had guessed that the cause was glances, which fail while a seat is down. That costs 150 to 350 ms. The long stalls were all waits with a fixed limit, for a node that the waiter had no reason yet to think stopped.

| Wait | Fix | Before | After |
|---|---|---|---|
| For 5 s after any late pack, a driver asks its files' nodes whether they have held late edits. It gave a frozen one 1.5 s. | It pings meanwhile | 1,923 ms on 3 nodes | 1,086 |
| A change's second driver gave the first 500 ms to say whether it was still at work | The same | 1,086 | 681, with the last row |
| A node that was back asked about its streams one after another, a round trip each, and drivers waited for that | It asks about all at once | 1,748 on 12 nodes | 602 |
| Witnesses waited a second to ask a driver, and a second for its answer. That matters only if the change is not landed anew, as among rivals. | They ask after 130 ms and a round trip, and go on if it is down through a look | 2,358 on 9 nodes, among rivals | 1,050, and 1,192 on 3 nodes |
| A client whose read had left a far node sent its write there | It avoids that node for both | 603, for one file | 397 |

The fourth row was measured with a fixed 200 ms in place of that period.

A test of watches also showed that the feed took a peer for stopped during 400 ms after closing an unused link to it. That is mended, as witnesses now act on such a suspicion.

## A node that is merely slow

One of 12 nodes that runs 10 ms in every 90 is never found stopped for long. The longest edit took 242 ms, and the longest change 537, before these fixes.

## What is left

One file takes about 320 ms where 85 is usual, and 400 to 510 if its client's own node has just failed too. Among many rivals a change can pass a second: ending an attempt takes two looks and two saves, and its rivals then go one at a time.

A false alarm costs an attempt. How often an overload gives one that lasts through a look was not measured.
