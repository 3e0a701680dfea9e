# The baseline

The first whole version is commit `62a4f63`. [The figures of 0.1](figures-of-0.1.md#beside-the-first-version) have a comparison with it.

An earlier one, with `9f58a32` on seeds 84 to 86, went badly: an operation cost 1,276 µs against 1,205, and **overloaded it landed 10% less** (14,951 a second against 16,528). The host kept that
machine's cores waiting for 19 to 27 s in each of the newer's turns, and for under 1 s in the baseline's, which may have been part of it. Today's lands 7% more there, with waits under 1 s on both sides.

On one machine the two still differ little, as one generator with one connection to each node tops out near 21,000 a second with either. The gains are on separate machines: `62a4f63` could not carry 20,000 a
second on 18 machines of two cores and a tenth of the tree, and those now carry 33,000 on all of it.

## One connection was held to one core

To save waking a thread, `a10d5ae` began each request on its connection's own task. A local generator has one connection to
each node, so that task did all the node's quick reads as well as its TLS. It showed as a ceiling with most cores idle: `79f2cfe` landed the
14,000 a second that were offered, and `cf75c87` 9,300 to 10,000, on 8 cores of 32. We tried handing the waiting requests to other tasks in
batches, with the last batch kept in place. One run each, with 20,000 files:

| Batch | Of 14,000 offered | Its p99, ms | 512 writers | CPU an operation at 5,000 a second, µs |
|---|---|---|---|---|
| All in place | 8,120 | 2,900 | 16,364 | 1,032 |
| 16 | 14,012 | 77 | 22,265 | 1,151 |
| 8 | 13,924 | 85 | 23,712 | 1,217 |
| 4 | 13,858 | 44 | 23,382 | 1,142 |
| 1 | 13,780 | 48 | 21,763 | 1,189 |

One run cannot tell the sizes apart. We took eight, so that the short queues of a node with many connections still cost no task. That
was not measured on separate machines. Batches cost 3% more processor time with four threads a node, and 10 to 18% more with 32.

## A history that seemed to slow landing

Grown at 14,000 a second, which overloaded it, a local cluster then had a p99 of up to 4 s at 5,000 a second, and took up to 19 s to restart. We first blamed the length of the history. Grown at 8,000 a second
to the same size, the p99 is 10 to 17 ms and the restart under 2 s. So it was the backlog of the overload, and not the size.
