# The pack logs

## The problem

A stream seals hundreds of packs a second, of one to ten operations of about 1 KB. Each must be synced on three nodes before it is
acknowledged. Packs that small compress badly, syncs cost CPU, and memory must not grow with 80 million operations.

Figures are from `crates/store/examples/measure.rs`: three stores on ext4 in one process, each offered 1,667 operations a second of 1,056 bytes.
800 of those are a random slice of Rust source, and 192 are random. The machine was a busy virtual one, so CPU times are rough.

## Compression

| Bytes on disk for an operation | 2 operations a pack | 10 a pack |
|---|---|---|
| Each pack alone, Zstandard level 3 | 672 | 599 |
| One Zstandard stream for 128 KiB of packs, flushed after each | 567 | 536 |

Packs of 34 gave 526, so a flushed stream gets most of what large blocks would. Compressing cold data again was therefore not built.
A trained dictionary was not tried: it would be a format to keep for ever, and fit only some languages. The price of runs is that reading one
old pack decompresses up to 128 KiB.

## One log a stream

One log for all of a node's streams would need one sync where this needs three. We chose a log a stream, without building the other, because only the
writer makes records, and so **a log is the same bytes at the same offsets everywhere**. Much follows from that:

- Catching up and repair are one call: fetch records, and write them where they belong.
- Nothing is ever truncated. What lies past a torn record is either true or fails its checksum.
- After a failed sync, the same bytes are written to the same place again.
- The index has one entry a run, stays on disk, and is only a hint. Recovery, reads and the scrub all parse the log the same way.

## The cost of a sync

The first version used 0.83 of a core for each node, at 833 packs a second a stream. That is far too much for a two-core machine.

| 3,000 bytes and a sync, 2,000 times | Wall | CPU |
|---|---|---|
| Appended | 341 µs | 145 µs |
| Over zeros written earlier | 158 µs | 58 µs |
| The same with `O_DIRECT` and `O_DSYNC`, 4,096 bytes | 145 µs | 42 µs |

Logs now write zeros ahead ([in small pieces](cost-of-a-pack.md#the-zeros-ahead-of-a-log)). Direct I/O gained too little more to pay for its alignment and for losing the page cache.
We expected the zeros to remove most of the cost, and they did not: 0.83 became 0.73. A profile then showed waking threads as the largest part.

Fewer packs did it. With packs 5 ms apart, 165 a second, a node used 0.28 of a core, and a write waited about 10 ms beyond a 60 ms round trip.
The store did that spacing at first. It is now the packer's, which also spaces feeds and batches signatures by it.

## Damage or a torn write, with one seat

A start reads each log on from the catalog, which is up to 2 s old, and stops at the first bad checksum. With peers, their reports say whether more had been saved.
A lone seat took damage there for a torn write, and said nothing. A second sync for a high-water mark would double the cost of a write. Two free signs are used instead:

- A writer seals a pack only when the one before is synced, so any sound record further on proves the bad one. The search tries every offset, since the bad record's length may be the damage.
- The number of the last synced pack goes to a small file that is never synced. It covers the last record too, after any crash that leaves the machine running.

After a loss of power, a damaged last record has the same bytes as a torn one, and no note may have reached the disk. Nothing short of the second sync tells those apart.

## A false alarm of loss

On separate machines, under overload and across a 60 s cut of one region, stores said that no holder had a saved pack of
several live streams. Afterwards every region's digests agreed, and no operation was missing.

How far a stream is saved spreads by hearsay, but what a holder has comes only from that holder. The alarm compared the
two, so fresh hearsay from a peer that was behind, set against old reports from the seats, looked like a hole. A test of
single steps raises the alarm that way. The run itself was not repeated.

Asking that every holder be within reach was weighed, but a holder that answers may still have a stale report on record.
Instead a holder counts as lacking a pack only if its own report also says that the pack is saved. That report was made
after a majority held the pack, so if all holders send one, it is really gone. No timer is involved. The cost is that a
real loss raises no alarm until every holder has been heard.
