# Local changes to the cost of a plain edit

**Problem.** Nodes spend about 2,000 µs on an operation of `peak` at a low rate, against a floor near 100. We looked for local gains.

**Method.** Equal runs on a busy machine differ by a fifth. So two clusters of three nodes ran at once on the same four cores, each with `peak` at 550 a second for 10 s, and round trips of 60, 100 and 150 ms.
An equal pair then differed by 0.5% in processor time and 6% in memory. The build had no link-time optimisation.

**The profile is flat.** At 1,200 a second: reducing in the background takes 15%, reads 12%, applying 9%, cutting parcels 5%, admission 4.5%, sending answers 4%, and signatures 2.5%.
Across those, system calls take 11%, the allocator 10%, zstd 7%, copying 6%, futexes 3.5% and hashing 1.6%. No caller has over 0.3% in the allocator.

| Tried alone | µs, before and after | Peak memory, MB | |
|---|---|---|---|
| 11 workers a node, not 32 | 2,552; 2,578 | 1,201; 1,179 | |
| 2 workers, not 4 | 2,555; 2,517 | 1,103; 1,112 | 15% fewer context switches |
| Purging after 10 s | 2,398; 2,363 | 1,124; 1,394 | |
| mimalloc 2, not 3 | 2,017; 2,062, and 2,417; 2,400 | 1,214; 884, and 1,193; 992 | |
| The same, on `fleet` at 300 | 3,959; 3,490 | 1,297; 1,020 | |
| The same, with 100 checkouts at once on nodes of 300 MiB | 3,025; 3,302 | 1,164; 989 | 60% more page faults |

Two more changes were built together: comparing the table's keys by their first eight bytes as a number, and reading short records of the log on the stack.
Searches went from 2.6% of the profile to 2.4%, the allocator stayed at 8%, and the whole did not move: 2,551 to 2,552 µs, and 2,446 to 2,477. They were dropped.

**Decision.** Keep none. mimalloc 2 takes a fifth less memory, but with it the node of `feed/copying-back-fits-in-memory.py` died of a failed allocation at 316 MiB resident.
Nothing here brought the time nearer to the floor. Fewer workers may still gain where there are idle cores to wake, which four busy ones cannot show.
The largest single pieces left are reducing contested files' tracks (8%), their views (4%), and decoding operations (3%).
