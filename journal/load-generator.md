# The load generator

## The problem

Every speed figure comes from `ogv bench`, so a flaw in it is a flaw in all of them. It has to make 30,000 operations
a second for 45 minutes from several machines, stay honest when the cluster stalls, and cost far less than the servers.

## What we chose

**Clients pull arrivals from a schedule that is drawn on demand.** A task for each arrival would need memory in
proportion to the backlog. Here a backlog is only a schedule whose next due time lies in the past, so it costs nothing,
and the wait is in every latency. The price: a client does one operation at a time, so at the peak a mean latency over
314 ms is a backlog that grows. We thought of dropping arrivals older than 10 s, and did not, because that would hide
how long a backlog takes to clear after a cut heals.

**Machines share only the repository.** A file's path and text follow from its number, and a client's key from the
sponsor's key and its number. Owning a client gives a process that client's share of the rate and the import. Reports
are appended JSON lines, since rewriting 540 slices of histograms every few seconds would grow with the run.

**The longest stall is the slowest operation less the median.** The longest gap between landings reads as zero while
one shard is frozen and the others go on.

**Authors learn of displaced edits from a sweep.** A second read of every file some time after landing would add a
quarter to the reads, and still miss a later displacement.

## Text that compresses to a third

A pool of ready-made lines is fastest, but a compressor with a long window would find the pool, and flatter the disk
figures. So lines are templates filled with made-up names, and the chance of a new name sets the ratio. On 2 MiB:

| New names in 256 uses, and least length | zstd 3 | zstd 9 | zstd 19 | Bytes a line |
|---|---|---|---|---|
| 60, 5 | 27.3% | 25.0% | 22.9% | 33.1 |
| 130, 6 | 30.9% | 28.7% | 26.7% | 34.3 |
| 176, 6 (kept) | 33.2% | 30.9% | 28.9% | 34.3 |

## What went wrong

- **The sweep loaded the hot file.** We took a listing of conflicts to be cheap. It is exact at one cut, which a hot
  file has always left behind, so each listing replayed that file from a checkpoint. With the sampled exact reads, that
  was 22% of a node at 1,000 hot edits a second. The hot file now lies outside the listed directory and is read live,
  and a quarter as many samples are compared.
- **A delete could take a file that its agent's region did not have yet.** The process passed new files between agents
  without a token. It showed only on separate machines, as a rare "no such file". The token now goes with the file.
- **The drain was timed from the wrong moment.** It began when all work had ended, so a 200 MiB upload that outlasted
  the load showed as a drain of 6.5 s. One loop now sweeps throughout.
- **Checking line by line** was 7% of the generator. The checks now go by runs of lines, and count newlines in blocks.

## Its own cost

The first profile, on a machine with about twice as many busy threads as cores, gave about 200 µs an operation on one
thread, and was flat: the four reads 24%, sealing 18% (the signature 10%), sockets and TLS 16%, with the allocator's
11% spread through those. Several threads cost more for each operation than one, above all at low rates.

A second profile, at 4,400 a second, was as flat: the allocator 16%, the signature 13%, copying 8%, clearing new pages 4%, decrypting 3%. The one part that looked like waste was hedging, at 7%:
`FuturesUnordered` wakes its task again after polling all that it holds, which with one attempt is every time. A plain list took its place, and routing lost two allocations.
That gained nothing that we could measure: on one thread at 4,000 a second, 0.65 and 0.65 cores before, and 0.63 and 0.68 after. Delaying the allocator's return of memory from 1 to 10 s saved 1%, and was left alone.

A report's histograms were JSON maps, 20 KB for each step of the timeline. As steps and counts in base 64 they take under 7 KB.
