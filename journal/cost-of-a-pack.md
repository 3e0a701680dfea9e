# What a pack costs, and catching up

## The problem

At the peak, nodes were limited by wake-ups and packets, and not by computation. Each pack cost its group three syncs and four
messages: two pushes and their answers. Votes and "saved" notices already rode on those, so no message was spare.

Figures are from `crates/store/examples/measure.rs`, at 200 packs a second a stream, with round trips of 60, 100 and 150 ms. The machine
was shared, so counts are sound and times are rough.

## Fewer syncs and messages

| Option | Verdict |
|---|---|
| One log, and one sync, for all of a node's streams | Not built. A sync takes about 0.2 ms, and packs come 1 to 3 ms apart, so few would share one unless they waited. It would also end "the same bytes at the same offsets". |
| Send before the writer's own sync | Not built. It looks safe, since a stream's number never names two contents. It saves one sync's time in 60 ms. But the receiver could no longer tell from the push that the pack is saved, which takes a further message. |
| Answers ride on the next push the other way | Not built. An acknowledgement would wait up to a whole pace. |
| Gather the pushes that no acknowledgement waits for | Built. |

| | Syncs a pack | Messages a pack | Context switches in 10 s, three runs | Saved in: median; p99 |
|---|---|---|---|---|
| Every pack pushed at once | 2.99 | 4.01 | 124,000 to 133,000 | 70 ms; 115 ms |
| Gathered for an eighth of the round trip | 2.27 | 2.57 | 100,000 to 108,000 | 71 ms; 115 ms |

Processor time did not measurably change. The price is that the farthest region sees a busy stream's packs up to 12 or 19 ms later.
"Farther" is judged by the least round trip of late, and with a margin of a quarter. The last round trip alone would let one slow answer
from the near seat put a delay on the next acknowledgement.

## The zeros ahead of a log

We had assumed that writing zeros ahead was free. A small C program made 3,000 writes of 5,000 bytes, each with a sync, on ext4 under Linux 7.3:

| Zeros written as | Median | CPU | Bytes counted as dirtied, a write |
|---|---|---|---|
| One write of 256 KiB, as before | 221 µs | 140 µs | 269,000 |
| 256 KiB in writes of 16 KiB | 160 µs | 110 µs | 26,000 |
| 1 MiB in writes of 4 KiB | 146 µs | 93 µs | 14,000 |
| 1 MiB, and then `O_DIRECT` for the records | 125 µs | 68 µs | 15,000 |

Our reading is that the page cache holds a file in pieces as large as the writes that made them. Zeros now go in writes of 8 KiB, and the
three stores' dirtied bytes fell from 1,400 MB to 320 MB. They are also synced after a pack's answer has gone, and not with the pack.
The write of a record moved to the thread that syncs it, at no further hand-over, since a write can block on a slow disk too.

Old records are dropped from the page cache. The scrub alone reads twice what a store writes at the peak, and the views need that memory.
That is reasoning only: we did not measure its effect.

## Bytes

3,000 packs from the benchmark, of 14 operations each, 1,073 bytes an operation before compression:

| Run; Zstandard level | Bytes an operation | Time an operation |
|---|---|---|
| 128 KiB; 3 (kept) | 585 | 4.6 µs |
| The same, with about 18 made-up entries more in each `rests_on` | 592 | |
| 128 KiB; 6 | 574 | 10 µs |
| 1 MiB; 3 | 543 | 4.7 µs |
| 1 MiB; 19 | 501 | 276 µs |

We expected `rests_on` to be worth a format of its own. The compressor already finds the stream ids in the pack before, and leaves 7 bytes an operation.
Runs of 1 MiB would save 2% of the whole budget for disk, and make reading one old pack decompress eight times as much. Nothing was changed.

## A slow disk, and catching up

The other two seats never waited for a slow or dead third: `stalls.rs` holds every acknowledgement under 300 ms. But a seat
served a pack only after its own sync, so its region's views lagged by as much as its disk. It now serves from memory what the others have saved.

A fetch's answer shared a connection with the answers to the fetching node's own pushes, so after a heal its acknowledgements could queue behind
6 MB. Large fetches now have their own connection. We did not measure the delay before or after, since local clusters have no limit on bandwidth.

Several fetches in flight for one stream were weighed. Three streams at 4 MiB each already exceed Linux's default limit on a connection's window, so we
only doubled the size. In one process, an empty disk took 450 MB in 2.6 s. An earlier run, under other load, had taken 4.8 s.
