# One cache, and past texts

## The problem

A small model of the peak fell behind by itself. The nodes reduced ever more patches for each operation, for two reasons.

- **Tracks were dropped and rebuilt,** from old checkpoints, while the images' part of the cache stood two thirds empty. Busy files' versions took most of the tracks' part.
- **A checkout rewound or replayed each file that had changed since its cut,** at 20 to 45 µs a link. At full size that took 34 to 38% of the busiest nodes, and [kept the best run behind](the-last-full-runs.md).

## The limit of a checkout

A project has 500 files and about 3 MB. Finding and unpacking that takes 5 to 10 ms.
The load picks its projects by the same skew as its edits. So an average checkout has 35,000 edits after its cut, and one of the busiest project has 300,000. Nearly every file has changed.
A way that touches each later edit cannot come near the limit, nor can one that serves only the busiest files.

## Options for the past

The figures here are counted, and only the last was built.

| Option | Why not |
|---|---|
| Checkpoints at bounded distances | Twelve links apart, a file still costs a restore and six links, about 300 µs. Every edit pays for a twelfth of a checkpoint. |
| Reverse deltas of the text | They need the removed lines, which an image has only packed. A busy file needs full texts in between too, or its cost follows the age of the cut. |
| Runs that point into the log | No text is kept twice, but a read unpacks one patch for each writer of a live line: 1,500 for the hot file. |
| The same pieces as below, in a ring on disk | They would outlast more minutes. But a node would write 2 to 5 MB/s more, on the disk whose syncs every landing waits for. |
| **What an image drops when it is packed anew** | Chosen |

An image is a base and a tail of steps, and is folded once the tail outweighs the base. So it holds all its texts since the last fold, and then threw them away.
Now the view marks the image after each link. At a fold, the old base and tail lose their authors and gaps, and are compressed and kept as a *leaf*. A past text is one binary search, a read of one or two links, and one leaf of about twice the file's size.
No leaf needs another, so the oldest of all files simply go first.

They take 330 bytes an edit. We had [estimated over 1 GB a node](what-old-conflicts-cost.md) for five minutes, and it is about half of that.

## The cache

| Option | Outcome |
|---|---|
| Two caches whose sizes follow each other's weight | Not built. The library rounds its list of recent leavers down at each change of size, and a file's lock would still have lived in only one of them. |
| **One slot for a file's lock, image and track, and one clock over both** | Chosen. It replaces the second cache. |
| Paging a crowded track's conflicts | Not built. Each held edit looks at those around it, all over the file. They are left out of the weight instead, while the node has the memory. |

Versions are counted apart, and go by how long their file has been idle. That is the shared budget which [was not built](what-old-conflicts-cost.md) before: the cache takes them away, so a file need not take a patch to lose them.

## Results

Each is from one run. The small ones were on three cores of a machine that was far too busy to time on, so they are counts.

| Load | Patches reduced for each saved operation, on three nodes | Before | After |
|---|---|---|---|
| `peak` at 1,000 a second, 3,000 files, 64 KiB of cache for each | In its first half minute; its fourth; its sixth | 12; 71; 90 | 11; 10; 15 |
| `fleet` at 600 a second, 6,000 files, the same | In its second minute; its fifth; its ninth | 25; 113; 1,045, for each that landed of an earlier and easier load | 12; 12; 124 to 252 |
| Eight crowded files, 16 MiB, one node | For a held edit, with 3,200 conflicts open | 57 | 2, and the same with 8,000 |

The changes were not measured one by one, but the counts tell them apart. In the first load, 99% of the changed files in checkouts came from leaves until those had filled their part, and under one link an operation was replayed or rewound.
**`fleet` still declines once its cache is full.** It was starved of processor time, so its open conflicts rose from the start, to 8,000. A contested track is never packed, and those came to 85 KB each.
Lists also drew each conflicted file's image again for every page, which was about a tenth of the late profile. They keep it now, but that load has not been run since.

**The script of the steady load passes only narrowly.** On the release build, with projects spread over nodes, it went from 3.6 patches to 6.7 and then 8.1, and fails if two windows in a row have doubled. It had reached 14 to 16, in half the time. The cost is flat only until the cache is full.

At full size, in the tenth minute of `peak`, leaves served 97% or more of those files on all nodes but one, which had been restarted. They took 0.6 to 1.0 GB a node. Checkouts took 0.15 cores in the first 80 s, where an earlier run on twice the machines took 0.5.

## Wrong guesses

- That the self-audit kept tracks by a fault of its own. A file that a claim had created could not be loaded without a track, as an image cannot take that `Publish`. So each imported file left one at its first read, whoever read it.
- That a track should outstay an image. It is nearly three times as heavy, and is needed for few edits, where each read needs the image. Tracks now count double only while the node is short of memory. We did not measure that step by itself.
- A test of slow readers hung once a file had one lock. It had let the background work overtake a reader who held the file's lock, which only the second lock allowed.

## What is left

- A cut that has a later link of a file and lacks an earlier one is read the old way. So is one that falls among links which a track took together, and one from before the node's start. `view_missed_past_texts_total` counts those.
- Compressing the leaves is 2% of a node's time. LZ4 would take perhaps a third of that, and keep fewer minutes in the same memory.
- The dearest step in the view is now bringing a track level with its image when a conflict needs it: 6.5% of a node in the model. Those links are reduced twice, but never more often.
- A crowded file's image lists the gaps that its held edits watch, though the view never lets it take a patch. That is 2 to 4% of the busiest nodes. Commit `099554ef` left the list out past four conflicts.
  It was taken back, as an image by itself then took fewer patches than its test asks for. The view should say that it needs no list.
- Packing the tracks of files with only a few conflicts would let a full cache hold more of them.
- A read of the past with authors or conflicts still rewinds or replays.
