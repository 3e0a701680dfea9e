# From a pack to a view

## The problem

Every region decodes, cuts and applies every operation. With packing and replication that was 27% of nodes' time. Applying is one serial stage, and took about 45 µs an operation, which alone caps a node near 20,000 a second.

## What changed

These are shares of nodes' time on three nodes, overloaded by `peak` at 4,500 a second. Each is from one profile, on a busy machine.

| Change | Stage | Before | After |
|---|---|---|---|
| Rows in memory are appended and hashed. The first scan sorts them, or else the commit does. Each kind of history row is a kind of its own, so a search sorts no others. | Applying, less compression | 7.7% | 6.1% |
| The same | Setting a commit's rows aside | 0.34% | 0.10% |
| Edits are moved into patches, and naming their parents allocates nothing. Large packs of several streams are cut at once. | Cutting | 1.8% | Not measured |
| A save is woken once, when its pack is saved | Waiting | 0.6% | Not measured |

Applying now takes about 26 µs there. It makes some 12 rows and 3 links, and so about 30 misses of the cache, which puts its floor near 5 µs. What is left is flat: no function has over a tenth of it.

## Where the disk goes

Bytes for each operation of `peak` in one region, measured before any of this.

| | On a region's only node | On each of eight |
|---|---|---|
| Packs | 655 | Not measured |
| Content: edits; heads of links; checkpoints | 370; 160; 160 | 42; 20; 12 |
| The log of names | 57 | 60 |
| Rows of sets; of where changes are listed | 62; 33 | 30; 16 |
| Rows of operations; of history | 50; 77 | 7; not measured |
| Rows of digests; of files, until they are compacted | 64 to 109; up to 41 | 12; 20 |

So over 100 bytes are kept by every node, mostly for changes to several files. A region of eight takes about half as much again as a region of one.

## Tried or weighed, and left

| Idea | Why not |
|---|---|
| Packs at Zstandard's level 1 | On stored packs it took 3.6 ns a byte in place of 5 to 6, for 2.5% more disk |
| Runs of 256 or 512 KiB | 1.3 and 1.9% less disk for packs, but fetching one operation would expand two or four times as much |
| Signatures with AVX-512 | curve25519-dalek 5 has it, but only with a flag at build time, and ed25519-zebra 4 uses version 4 |
| No parcel for a node's own view | About 1% of nodes' time, and a second path |
| One frontier in place of empty slices | By arithmetic, at the full rate a pack has 12 operations for 8 views, so few slices are empty |

A guess that was wrong: no patch is compressed for sending and again for the log. Long ones are compressed by their sender, and short ones by their view.
