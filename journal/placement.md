# Global against regional placement

Both stay, as a setting. `global` is the default, because it survives the loss of a region. The question was what that costs.

Each ran the peak for 45 s on the same 24 four-core machines, once, at `bb88b90`.

| | Landed a second | Median to acknowledge, ms | p99 from due to landed, by region, ms | Disk an operation, bytes |
|---|---|---|---|---|
| `global` | 29,955 | 81 | 285; 173; 220 | 2,873 |
| `regional` | 29,967 | 41 | 934; 154; 358 | 2,478 |

We expected `regional` to acknowledge in a few milliseconds, and so to win everywhere. It halved the median and made the tail worse.
Neither run was profiled. Two things in the design count against it:

- Eight machines in a region make two groups of three, so six nodes take the region's writes where eight did.
- Packs and feeds are spaced by a sixteenth of the time that a save takes. Without a round trip there is almost no spacing, so the nodes
  send more and smaller messages, and they were already at 70% or more. Spacing should follow the load instead.

With spacing by the number of groups, and 10, 8 and 6 machines, `regional` had a median of 25 ms to acknowledge, and p99s of 397, 161 and 408 ms at `5311e85`.
Two of those regions each had a machine that lost 39% of its time to its host. The queues in busy nodes set the tail, and not the round trip, so
`regional` buys a lower median and little else at this load.

`regional` also keeps writing through a cut, and pays at the heal: on an overloaded cluster of 12 machines, a 60 s cut ended with 255,000
conflicts open, against 40,000 with `global`.

That conclusion did not last. On the same shape at `86c70db`, on quicker hosts and with nodes 45% busy, `regional` had a median of 15 ms to land and a p99 of 44, against 80 and
128 with `global`. Below saturation the round trip is most of the time, as we first expected. Of its median, 8.5 ms is the acknowledgement, most of it the spacing of packs, which
is why the goal of 15 ms at p99 is out of reach at that spacing.
