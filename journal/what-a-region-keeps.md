# What a region keeps of an operation

## The problem

A region kept 1.45 KB for each landed operation, and 1.6 on a long history. The target is 1.1, and the goal 0.7. A node that restarts at full size has only cold files, and in an overload 8% of the nodes' time went on unpacking old packs.

## Where the bytes are

We made a bundle of `ogv bench --rate 500 --seconds 240 --files 6000 --clients 3000 --seed 5`: 120,000 landed operations, which are 143,000 stored ones. `crates/view/examples/from_bundle.rs` applied it, with counters added.
Figures are bytes for each **stored** operation. Add a fifth for a landed one.

| | Bytes | Of which |
|---|---|---|
| Packs | 597 | The ids of parents 147, the signature and seed 77, the author 32. The rest is mostly text. |
| Edits in the view's log | 307 | 715 before compression |
| Checkpoints | 163 | Tracks 93, images 37, spilled records 33. On [a longer history](a-large-tree-and-a-long-history.md) the first two are 250. |
| The rest of links | 107 | The ids of operations and attempts 52 |
| The table | 167 | The history's index 60, operations by id 39, claims 48 |
| Names | 12 | Every view has these, and about 7 of the claims' rows. So a region of eight has them eight times. |

Packs, the view's text, and one id in each link and in the index come to 1,000 bytes, or 1.2 KB for a landed operation. So **1.1 KB cannot be reached while a region has the text twice,** and packs alone are about the goal.

## Options

| Option | Measured, or by the formats | Verdict |
|---|---|---|
| Use the room of old checkpoints again | The log falls by 126. See below for what the stash takes. | **Kept** |
| Log a patch without its frame's first ten bytes, and a parent without a tag | 591 to 573 | **Kept** |
| Keep ids and signatures out of a pack's compressor | 597 to 596, and on a second bundle 479 to 494 | No. We had expected 50 less, from better codes for the text. Ids repeat within a run, and that is lost. |
| Packs at level 3; 5; 6; with matches from five bytes | 586; about 580; about 575; 592 | The last is kept. Levels 5 and 6 take twice the time. |
| Runs of 512 KiB | 3 less | No. Reading one pack costs its run. |
| The view's dictionary at level 3 or 6, or of 64 KiB | 7 or 12 less, for a third more time or four times as much; nothing | No |
| In packs, name authors by number and parents by place | Up to 170 | Not built. A pack could no longer be read without other streams, whose operations would have to be found and hashed for each parent. |
| Key operations by 8 bytes of their ids | 24 | Not built. The digest of an old cut and the loss of a shard need whole ids, and would have to fetch every pack. |
| Leave the text that a checkpoint covers to the stores | Up to 200, and nothing in a short run | Not built. A file's first conflict replays all its patches, and would [wait for a pack for each](old-text.md). |
| Let the writer compress patches once, for every region | 0.7% of the nodes' time on 24 machines | Not built. It needs one dictionary for the whole cluster. |

## Checkpoints that make way

A checkpoint is read while it is its track's newest, and by reads of the last few minutes. After that it only bounds the replay for an old cut, which far fewer do.
So most now go to the *stash*, a file of slots that is synced with each commit. One that is replaced is *retired*. Its slot is used again once that is committed, and the retired ones take more than a sixteenth of the cache's size.
The log keeps one whenever the patches since the last come to twelve times its size. A reader that finds a slot reused starts from an earlier checkpoint, so nothing is locked or counted.

The newest track must never be lost. We first meant to put checkpoints in a ring that is never synced. But a track that grows from an older checkpoint could then find records that the lost one had spilled, in a state that it never had itself.
Punching holes in the log would have freed only whole pages, about two thirds, and holds the file's lock against readers.

The former stash, a cache of images with a format of its own, is gone. A file that may leave memory gets a plain checkpoint.

| With 8 MiB for retired checkpoints | Log | Stash | Reads for a file: a tenth of the history ago; half |
|---|---|---|---|
| All checkpoints in the log | 573 | 0 | 25.9; 43.7 |
| In the stash | 447 | 139 | 25.8; 43.6 |

So this short history gains nothing: the stash has 59 bytes of retired slots, and the rest is each file's newest and what waits for a commit. Those do not grow with history.
At 80 million operations we expect about 140 bytes of checkpoints in place of 250. **That is inferred, and was not measured.** A read of a cut that is older than the retired checkpoints replays up to four times as many patches, or six for a very busy file.

Three local nodes took `peak` at 300 a second on 3,000 files, before and after side by side, once each. The later build had some other changes too.

| | Bytes a landed operation: before; after | Patches reduced |
|---|---|---|
| The default cache, 90 s | 1,527; 1,518 | |
| A cache of 12 MiB, 100 s | 2,212; 2,018 | 1,105,000; 1,076,000 |

## A restart

After a start, a file is loaded from its newest checkpoint, which may be a hundred links back. We built saving images as files change: after 16 links or a contested patch, but not more often than once in about 70 s at the peak.
It is commit `b8634a96`. Reads are of the 2,000 files that were edited last, and times are from a busy machine.

| | Stash | Applying and reducing, µs an operation | A cold file: µs; reads |
|---|---|---|---|
| As it is | 139 | 98 | 515; 54 |
| With images saved | 369 | 111 | 275; 26 |
| The same, a quarter as often | 343 | 108 | 365; 32 |

That halves a cold load, and would gain more on a longer history. It costs every region a tenth more for applying, all the time, and about 100 bytes an operation at full size. The cluster is short of processors at the peak, so we left it.
What remains is spread over links, the name's chain, authors and text, so it would not have made a restart free.

Two things that cost nothing in between are kept. A saved image says where the links of its makers are, since each parent of the next patches was else a read of its own. And a view reads its stash and its log ahead after a start, newest first,
for as many bytes as its empty caches have. After a loss of power, we reckon that a node of a region of eight wants over 100,000 small reads a second. Reading ahead was not timed on a cold disk.

Opening a view of 1.5 million files takes 1.2 s of one core, nearly all for the table of files.

## Old packs that are asked for again

Deciders fetch operations of the last seconds. In an overload those have just left the 3 s that a store keeps in memory, and each fetch made a new decoder and unpacked half a run: 7.7% of 24 nodes, which made the delay longer.
The packs that such a read has unpacked now stay in memory while any is asked for, decoders are kept, and a run is 64 KiB, not 128. The packs of those local runs were as large as before. What it gains in an overload was not measured.

## Not done

- **A lost view is still built from all packs.** A view takes about 3 µs of its one ordering thread for each operation of the whole repository, and 70 for each of its own. For an eighth of 95 million stored operations that is about 1,400 s of a core, so 8 minutes need three free cores.
  The stores spend another 12 µs on each, since only its hash tells which shard an operation is of.
- **Applying is flat.** It was 7% of 24 nodes, and no part of it was over 0.8%.
