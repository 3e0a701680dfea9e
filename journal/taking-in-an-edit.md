# Taking in an edit, and large work beside it

Every region applies and reduces every edit. All figures here are from 12 cores of a machine that was busy with other work.

## Where the time goes

Twelve local nodes in three regions, with 60,000 files and 5,000 operations a second. These are µs an operation in one region, from two profiles each,
taken in turns. The second column also has the cheaper compression of `d2a7d72`.

| | `bec1916` | `50f4480` |
|---|---|---|
| Applying | 42 to 44 | 37 to 38 |
| Settling | 21 to 23 | 18 to 19 |
| Reducing for a read | 21 to 22 | 17 |
| Together | 86 | 73 |

That is 15%, and we had hoped for half. The work is small and waits for memory. One thread that applies and settles a bundle without a pause
takes 29 µs an operation (`view/examples/from_bundle.rs`). Compressing took 14 µs an operation on nodes that wake every few milliseconds, and 4 on
nodes with a backlog.

## What was kept

| Change | Effect |
|---|---|
| A straight name track needs only its last edit (`154b07f`) | Reducing names was 3 µs with four nodes in a region, and every node pays it. Working ahead on a move of 60,000 files went from 1.1 s of processor time to 0.4. A moved file stays calm, so it is not loaded and settled. |
| The newest megabyte of links is kept uncompressed (`154b07f`) | Saves 4.5 µs of decompression, and costs 1.6 |
| Touch a resting track's buffers, and a batch's files, before using them (`c0453f9`) | The bundle went from 33 to 35 µs to 29 to 32 |
| A `Publish` looks up its parts before the lock (`ebcac34`) | 11,000 look-ups for 60,000 files. Not timed alone. |
| A second connection for checkouts and large writes, where keys share one (`50f4480`) | Beside bursts of checkouts, the others' p99 went from 281 and 358 ms to 137 and 142, in turns on one cluster |

We looked for the checkouts' delay in the view first. The nodes used a quarter of the cores, and acknowledgements were as late as reads, which pointed at the
connection. A process with one key keeps one connection, as a second costs a command three round trips.

Five bugs were planted in the short cuts for names. Tests caught four. The fifth, not checking which slot a rename spends, needed a rename that has seen
the last edit and spends another slot, and the test now has those.

## What was not

- **Decoding a backlog's operations only for the views that they concern.** The first view to ask for a pack noted each operation's shards, and the others
  skipped the rest. After a cut of 250,000 operations, a region of six nodes took 51 to 55 µs an operation and 2.4 to 2.6 s, against 52 to 60 µs and 2.6 to 3.0 s.
  That is within the noise, for a cache of 16 MB and a second way to cut a pack. It would save more in a larger region.
- **Settling less often, or only where a file is read.** Not built. A list of conflicts must reduce every changed file, and the load asks for one
  five times a second in every region. A patch that follows its parent can still be malformed or spend a spent gap, so nothing cheaper proves a file calm.
- **Linking a `Publish` in pieces,** with readers let in between. Not built. The packs behind it would wait just as long, and each has a read-back waiting.

## What had been fixed already

A move's p99 of 1 s was 169 ms at `bec1916`, in one run before any of this. It is now 125 to 134.

Landing seemed to slow down up to a hundredfold at 900,000 operations, but that history had been grown at more than the cluster could take. Grown at 8,000 a second it is
flat, and nothing was changed for it. Two other runs of that growth, at a load of about 30, had a p99 of 2,474 and 209 ms, and landing after the first had 51 and 65. In the
second, a process that only sleeps and syncs was late in the same seconds. The first had no such witness, so its cause is not known.

## What is left

- After a reformat, one second has a p99 of 500 to 600 ms. A profile puts it after the `Publish` and the settling, when the generator learns of 11,000 conflicts
  in one list and decides them all at once. Clients would have to pace such decisions.
- Compression is the largest part of applying. Doing it for many patches at once, some time later, would make it three times cheaper, but a link's offset would then
  have to be independent of the sizes before it.
