# Overload

**Problem.** Past its capacity a cluster landed less than at it. Three one-core nodes, 60 to 150 ms apart, land about 5,500 operations a second.
Offered 11,000 they landed 3,231 and acknowledged 117,813 second copies in 20 s, with 1,668 conflicts open. The bound of 16,384 requests in hand
refused under 1% of the calls, as the queue stood in the sockets.

Three things fed each other. Every step of a write waited in the same queue, so writes passed 200 ms and were hedged. Reads paid into the hedge budget
too, so "one call in twenty" could be one write in four, and 50 ms without an acknowledgement counted as silence, which made a hedge free. And the longer an
edit takes from its read to its write, the more edits it collides with.

## What to refuse, and how

Only the last of these was built.

- *Refuse a share of new reads, and have clients back off.* An edit rests on two or more reads made at once. If one is refused, the other's answer ages for
  the whole pause, which makes the conflicts that we wanted to avoid.
- *Limit concurrency in the client.* It works for a generator with a thousand keys in a process, and not for a thousand processes.
- *Hold new reads in the node.* Clients take that for silence, and hedge.
- *A toll.* The node says how long new work must have waited, and the client sleeps until then. It is a queue, first come first served, that takes no room in the node,
  and reads that began together get in together. The admitted rate is the offered rate times one less the toll's slope, so the slope is set in proportion to the excess delay.

A client leaves a tolled node only for one that has had no toll for 3 s. So a hot or cold node sheds reads, and a cluster that is overloaded everywhere does not pass them around.

## Measuring the queue

Tokio lets a connection's reader take 128 requests in a turn, and the rest wait unseen in the socket. The reader now takes all that has come, notes the time, and starts 64 a turn.
To start them all would put the packer and the feeds behind the whole queue. A plain read's own time counts too, since a cache miss waits for a thread.

- **The first version never set a toll.** It wanted 20 ms in every tick for 0.8 s. Under overload the ticks read 53, 1, 1, 64, 19, 40, 112, 29, 9: requests come in convoys. The delay is now smoothed, and the onset leaks instead of resetting.
- **With a target of 8 ms, and samples of up to 250 ms,** two-thread nodes that shared their cores with compilers set a toll at a rate that they carry when alone. We could not tell
  that from real overload. A needless toll is the worse mistake, so the target is 15 ms, no request counts for more than 60 ms, and fewer than 48 in hand are never a queue.

## Results

Landed a second, at about the capacity and at twice it. Other work took up to half of the cores in most runs, so only large differences mean anything.

| Version | At 5,000 to 6,000 | At 10,000 to 12,000 |
|---|---|---|
| Before | 3,854; 4,225; 3,768; 4,166 | 4,029; 1,729; 4,080; 3,231 |
| The toll | 4,721; 4,624; 5,291; 4,984 | 4,731; 4,374; 4,184; 4,255 |
| And a lane for checkouts | 5,395; 5,434 | 5,091; 6,559 |

"Before" is already overloaded in the first column. The later rows also have other changes to views and stores. No run with the toll acknowledged more copies than the
load sends, as far as the nodes' counters show; they stop at the end of the load, and so miss a few thousand.

Checkouts were the gap that remained. The load asks for twice as many at twice the rate, and a toll of a second hardly slows a job that comes four times a second.

## Large work beside small writers

A burst of 100 checkouts took all 32 of a view's slow jobs. Writers' cache misses stood behind hundreds of batches, and 32 threads crowded out the two that answer.
Giving checkouts half of the cores brought the writers' p99 from 1,286 ms to 128 and 165, and the burst took no longer (0.9 s).

The worst now is a move of 60,000 files. `View::apply` reduces every name under the write lock, reading each patch and each name chain back from the log. That was 11% of a node's
samples over 14 s with two moves, so about 0.6 s each, in which nothing is read and 2,900 writes in all were sent twice. Reducing the names before the lock would close it.

## What it does not do

- It treats all new reads alike. When 1,200 agents overloaded every node through one file, the other writers waited as long as they, and had fewer clients to wait with: their median was 2.4 s
  against 0.9 s. A toll for each file would put the cost where it arises.
- A client that only writes pays nothing until the toll passes 3 s. Its key's share of the requests in hand bounds it.
