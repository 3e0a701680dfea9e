# Serving a request

**Problem.** Requests and the runtime took 45% of the nodes' time, and one connection's task a whole core of the busiest node. The profile was flat, and much of it was
first touches of memory: of a free list, a cache's entry, or a fresh page.

**Method.** Two to four clusters of three nodes ran at once on the same eight cores of a busy virtual machine, with `peak` at 900 to 1,700 a second each, for 10 s.
Each figure is against the cluster beside it. Equal builds differ by about 2%. There was no link-time optimisation.

## The allocator

It took 13% of the nodes' time, with its page faults. Each row is against mimalloc 3 without huge pages, with one figure for each run.

| | Nodes' time | Their peak memory | The client's time |
|---|---|---|---|
| mimalloc with huge pages | -4% | +55% | -5% |
| A list of freed blocks for each thread and size, in front of mimalloc | -4% | +28% | -7% |
| Both | -9% | +95% | -12% |
| Both, and purging only whole huge pages | -11; -10% | +96; +110% | -11; -9% |
| jemalloc with huge pages | -3% | -27% | -4% |
| The same, never giving memory back, with blocks of up to 64 kB cached for each thread | -10% | -18% | -10% |
| **The same, giving it back over 30 s** | -6; -8% | -18; -31% | -7; -9% |

mimalloc gives each thread its own pages for each size, and with huge pages all of those become resident. A node must give memory back, since it narrows its budget by its resident size.
So we chose the last row. It costs about a minute of each clean build, and needs `make`. Small blocks are resized by copying, as jemalloc's own way was 1.3% of the profile.

**Huge pages are the doubtful part.** By themselves they gain 1 to 6% in nodes and 2 to 7% in the client. This machine hands its free huge pages back to its host, so the first touch of one took 4.4 ms,
against 1.2 ms for as many small pages. While a node grew, that was 8% of its time. Side by side, the p99 was 457, 335, 296 and 339 ms with them, and 494, 362, 307 and 485 without.
But one after the other and near the capacity, it was 2,851, 987 and 1,171 with them, and 872, 356 and 1,122 without. Other programs' load varied between those runs, so we went by the first kind.
`_RJEM_MALLOC_CONF=thp:never,metadata_thp:disabled` turns them off.

## A busy connection

The clients of a process shared one connection to each node. Its task read, decrypted, began up to eight requests, encrypted and wrote. So a read that loaded a file held up all other calls.

- With over 32 calls in hand, requests now begin on other tasks, eight to a task, which they share until they end.
- A process takes one more connection for every 5,000 answers a second. It goes by answers, so a node that has stopped is not dialled more.
  No run was fast enough to need that, so its gain is not measured.
- An answer is copied once fewer on its way to being encrypted.

**What failed.** At first no request began on its connection's task. A story of the simulator then failed: it seems that an acknowledgement from the home region overtook its pack, the region was cut off between
the two, and the client was told `behind` for as long as the cut lasted. That is safe, though the story assumes that it does not happen. Looking into it showed that requests no longer began in order, which a store counts on
to spare itself a fetch. So a quiet connection keeps the old way.

## Smaller things

| | Share of the profile before |
|---|---|
| A path that one file has ever claimed is found in a map of 24 bytes an entry, and not in every run of the table. A node with all shards looks it up once, and not twice. | 1.8% with 250,000 files. Afterwards the map took 0.3% with 100,000. |
| One call in 31 of a busy kind reads the thread's clock, and not one in 7 | 0.5% |
| A message waits for company only if three other calls are in flight. A client's watch had made each one wait. | Not measured |

## Overloaded with idle cores

A node's queues were logged at each tick, with `peak` at 4,000 a second. Its threads had work for a third of their time. About once a second, all read-backs of one tick had waited for over 250 ms,
and those of the next not at all. That was enough to start a window and to shrink it from 1,000 calls to under 200, though fewer calls do not shorten a stall.
With idle threads, that queue and the one for turns now count only once they have lasted 0.4 s. Until then the window does not grow either. Its gain was not measured by itself.

**The burst of `fleet` is another matter.** In two runs of [that test](admission-window.md), 76% and 84% of the capacity of 857 landed, where 85% is the aim. We had guessed that the window let in too little.
But in the second run the two cores were idle for under 1% of the time. An operation costs more in the burst than in the search for the capacity, whose 6 s have no digests, old checkouts or long logs.
With all of the above, and cheaper loads of files, one run failed with 86% in the burst and 87% after it, and one passed with 87% and 90%, at a capacity of 1,114.

## What is left

Requests are still 37% of the nodes' time. A read of two files, a save and its read-back take 72, 88 and 81 µs, against a floor of about 15 each.
A third of that is reading files, a sixth admission, a seventh sockets and encryption, and a twelfth encoding answers. No function of the path has over 1.3% by itself.
