# Old text: kept in the view, or fetched from the stores

## The problem

A region has each edit twice: in a store's pack, and as a patch in a view's log. The patch is a third of all the disk, and the goal of 1 KB an operation
cannot be met with it.

## What was built

`5b6d583` logs only the operation's id for an edit, and `ddc5a2a` reverts it. The last 16 MiB of patches stay in memory, so landing on a cached file fetches nothing. Any
other patch comes from a store of the region, in one batch for each chain. Creations, names and checkpoints stay in the view.

Six local nodes and the generator shared eight cores of a busy machine. They took `ogv bench --files 5000 --rate 2000` for 75 s, were all restarted, and took it for 8 s more.
Seeds were 1 and 2, and no answer was wrong. The disk leaves out the import.

| | In the view | Edits fetched | Creations fetched too |
|---|---|---|---|
| Disk an operation, bytes | 1,695; 1,708 | 1,205; 1,189 | 1,130; 1,165 |
| Server CPU an operation, µs | 1,587; 2,013 | 1,770; 1,674 | 1,694; 2,212 |
| p99 to land, ms | 187; 17 | 25; 71 | 129; 51 |
| Sent between nodes, KB an operation | 3.8; 3.9 | 4.8; 4.6 | 82; 77 |
| A checkout at a past cut: median, ms | 28; 28 | 115; 64 | 1,401; 774 |
| p99, ms | 477; 131 | 1,130; 2,540 | 61,866; 20,054 |
| After the restart: CPU an operation, µs | 1,793; 1,815 | 3,052; 3,280 | 5,922; 7,298 |
| Median to land, ms | 4; 6 | 83; 295 | 3,621; 3,834 |
| p99 to land, ms | 26; 35 | 1,106; 2,040 | 6,324; 6,980 |
| A checkout, median, ms | 12; 27 | 4,489; 6,816 | 11,272; 13,566 |

The CPU and the p99 before the restart follow the machine's load, and show no difference. The last column was the first attempt, and is not in the history: it fetched a whole operation of the import
for each file that had no checkpoint.

## The choice

The view keeps its text. Fetching saves 30% of the disk and still misses 1 KB. In return a cold file costs a pack for each of up to a hundred patches, and a store decompresses up to 128 KiB to give one.
A restarted node has only cold files, and the [full run](full-run.md) failed each time that being behind made the work dearer. The trial is also kind to fetching: its stores were in the page cache and over
loopback, and half of the fetches stayed on the node, against one in eight at the peak.

A view that blocks on the network also cannot run in the simulator, and fails when its stores do.

## What would reach 1 KB

Patches before a file's newest checkpoint are read only for old cuts and for text that comes back. Those alone could be left to the stores, at no cost to a restart. That needs a log that can
give space back, which was not built, and at 53 operations a file many patches are still after their checkpoint.
