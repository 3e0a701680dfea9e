# Applying in lanes, and decoding once

## The problem

Every region cuts, applies and reduces every operation. On `peak` that was about a third of the nodes' time. One task did all the applying, at 41 µs an operation, which capped three nodes near 24,000 a second.
A node also decoded each edit three times: from its pack, from its own parcel, and again for the image.

All figures are from a busy machine, with the clusters that are compared running side by side on the same four cores, at 600 or 700 a second and round trips of 60, 100 and 150 ms. They are shares of the nodes' samples, from one profile each.
At such rates a pack has one or two operations and the processor's caches are cold, so an operation cost 1,500 to 1,850 µs. No figure here is from the full rate.

## What each change gained

| Change | Stage | Before | After |
|---|---|---|---|
| Images are in slots by file number. A file that has not moved on is not weighed or lent again. | Finding and catching up a file, less the reduction | 6.8% | 5.1% |
| A node's own view takes the pieces as they are cut, with their edits decoded | Cutting, and taking parcels in | 7.8% | 6.6% |
| The same | Adding to images | 2.8% | 2.5% |
| Lanes | What only the applying thread can do | 10.2% | 3.8% |
| Lanes, with no helper | All of applying | 10.2% | 10.3% |

In the counted budgets, three nodes now allocate 261 times for an edit and 1,327 for a change, against budgets of 434 and 2,130, which had 15% to spare. Work on admission has a share in that.
The gain of helpers in elapsed time was not measured, as no cores were free.

## The serial limit

| Design | Share of applying that stays in order | Why, or why not |
|---|---|---|
| Only compress ahead, as large runs of packs already were | 70% | Not enough |
| Plan a batch, then run shards at once, and join | About 55%, by arithmetic | The slowest lane is added to the plan, and the indexes are as slow as any shard |
| **Plan a batch while lanes run** | **37%** | Chosen |
| Plan the next batch while this one is logged | The same | The plan would read files that are not published yet, and a commit would have to drain both |

The plan has names, sets and the table of files. It hands on two kinds of job: a link for a file's content, and a row for the indexes of operations and history. Neither is read again within its batch, with one exception.
A claim's step named its change by the offset of that link, which the plan no longer knows. The lane now finds it in the table of recent operations, under the change and its attempt together.

Lanes go by file number and not by shard. Any thread can append to any log, and files of one directory may share a shard, so numbers balance better.

No thread waits for a helper that has not begun. Jobs are queued in lots, a helper is offered each queue, and the planner runs whatever is left. So a full pool cannot stall a view, and in the simulator the same
lots run in place. Helpers are asked only for a batch of about 120 operations or more. A batch grows while the one before is applied, so that size says by itself that one thread is not enough, and below it no thread is woken.

37% of 41 µs is 15. An overloaded cluster, whose batches are large, spent 23 µs an operation on applying before this change, of which the plan's part was about 10.

Cutting needed no change. Above 128 KiB each stream is cut on a thread of its own, and its batches grow in the same way.

## Images by number

Slots replace a hashed cache, so they need their own eviction. A file is passed over once for each use, up to three, and a new one has none. Files that are read once therefore leave first, as they did. With a cache of 8 MiB and 8,000 files, side by side, a node reduced 194,000 patches with slots and 213,000 before, in the same processor time.

## What kept pieces cost

A small file's pieces take many times its bytes once they are decoded, and the cache of parcels does not count them. While 250,000 files of one line were imported, the two nodes that only followed peaked at 481 and 512 MiB, against 377 and 394 before.
Now the content of a new or staged file is not kept decoded, as nothing reduces it soon, and pieces that no view has taken within a second are freed. In one pair of runs, where that wait was still 0.1 s, the peaks fell from 540 and 492 MiB to 483 and 440.

## Weighed, and left

| Idea | Gain | Why not |
|---|---|---|
| Leave a file unloaded in a region that does not read it, if the writer's node says that the edit met nothing | At most 3% while each file is new, about 1% at 1.7 edits a file, and none in a long run | That node may have had an edit which this view lacks. If that edit displaced another, the gaps were free there and are not here, and a list of conflicts at this cut would miss one. It would take a fingerprint of the file's links in each pack's label. A later load also reads from the log what it would have had decoded. |
| The same for only the first edit of a file, which needs no word from anyone | Under 1% | A malformed edit opens a conflict too, so it needs a second copy of that rule |
| A smaller table or dictionary for the log's Zstandard | None that showed | 4 to 16 KiB, with tables of 2¹⁰ to 2¹⁵, all took 3 to 5 µs on a warm processor |
| Have the writer compress for every view | Two thirds of 2 to 3% | It needs a dictionary for the whole cluster, and sends the text twice |
| Encode a patch's edits without a converted copy; decode an operation without one | About 0.3% each | A second spelling of every kind of edit |

## Disk

Bytes for each saved operation of `peak` in one view, over 26,000 of them, before any change:

| The log | | The table | |
|---|---|---|---|
| Compressed edits | 292 | Sets | 86 |
| Heads of those links | 87 | Where changes are listed | 29 |
| Steps, listings, holds and short edits of content | 63 | Operations by id | 39 |
| Names that changes keep, and their steps | 38 | History | 64 |
| Checkpoints | 52 | Digests | 76 a file |

Packs take about 640 more. The aim was 1,100 in all, from 1,470, and **it is missed**. Only keeping the text once would reach it.

| Idea | Saves | Outcome |
|---|---|---|
| Links name each other by distance, and a step has no author, stamp or edits | 12 | Done |
| Keep no text in the view, and read it from packs | 290 | Not built. A leaf has no packs. Where they are at hand, each link would expand a run of up to 128 KiB, where it now takes about 5 µs, and a file's first contest replays all its links. |
| Drop text once a checkpoint covers it | None in the first minutes, and about 200 at 53 edits a file | Not built. A checkpoint of the mean file takes as much as nine edits, the past behind it has the cost above, and a log whose offsets are names would have to be rewritten. |
| A dictionary of 64 or 110 KiB; level 3 or 5 | 0; 3% of the edits | The text is new, and is near its entropy already |
| Compress the table's blocks | About 85 | Sets kept 73% of their size, history 42 to 68%, and ids 99%. With compaction it would take 2 to 5% of the time that is aimed at, by arithmetic. Worth doing where disk is scarcer than cores. |

## How far from the roofline

For each operation on one node, on the overloaded cluster and before these changes. A floor counts the work that the formats force, and 100 ns for each miss of the cache that cannot be avoided.

| Stage | µs | Floor | What makes the floor |
|---|---|---|---|
| Cutting | 16, and about 12 now | 2 | One pass over 1.3 kB, and one copy |
| Compressing | 8 | 4.5 | 1.15 patches, at 3.8 µs on a warm processor |
| Applying, less that | 19 | 5 | 12 rows, 3 links and a 2 kB hash: about 35 misses |
| Adding to images | 9 | 2 | 1.4 steps: 8 misses and two short hashes each |
| First loads | 18 a load | 6 | Two reads from the page cache, and expanding 2 kB |

What is left is flat. No function of these stages but Zstandard's has 0.5% of the nodes' time. The next largest cost in the view is contested files, at 5 to 11%: a first contest replays the file from its log, in every region.
