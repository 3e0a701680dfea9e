# The time of a build

**Problem.** The install of 0.5.0 (`6101b967`) took over an hour of processor time, and any edit cost most of that again. Of 4,019 s, the last step took 2,226.
It compiled the async code of other crates once more, and then thin link-time optimisation (LTO) went over the whole program.

**Result.** The install takes 0.65 of that, so the aim of half is missed. [The figures of 0.6](figures-of-0.6.md#building) have the runs.

## Each change by itself

These are processor seconds of one build each, with eight builds side by side on 32 cores. The first row is from another sitting, and a build varies by a tenth or more.

| Change | Seconds |
|---|---|
| 0.5.0 | 4,019 |
| Boxed futures at the edges of `repo`, `transport`, `workdir`, `git` and `node` (`cba04176`, `61f691b5`), with the node cut from `repo` | 3,071 |
| Also without LTO (`ece7dfac`) | 2,746 |

The cut was not timed apart. It is for edits: one in `repo` no longer rebuilds `node`. One in `edit` still does, as nodes lay branches.

## Other profiles

All are of the second row's code. The load was `ogv bench --rate 6000 --seconds 10 --files 30000 --no-digests` on three nodes with round trips of 60, 100 and 150 ms.
Two loads ran at once, each on 16 cores, six times for each build in a random order. Times are µs an operation: the median and range.
*Cold* means the command line, MCP, HTTP, the page and 25 libraries that the load hardly uses.

| Profile | Build, s | Nodes | Client |
|---|---|---|---|
| Thin LTO, as before | 3,071 | 1,340 (1,277 to 1,391) | 895 (831 to 935) |
| **Cargo's default, chosen** | 2,746 | 1,342 (1,301 to 1,347) | 884 (832 to 899) |
| The default, with cold crates at `opt-level = 1` | 2,671 | 1,334 (1,315 to 1,399) | 890 (843 to 956) |
| That, with `repo`, `node`, `git` and `workdir` at 1 too, and the rest at 2 | 2,497 | 1,384 (1,347 to 1,470) | 944 (851 to 1,015) |
| Thin LTO, with cold libraries at `z`, and `repo`, `node` and `git` at `s` | 2,824 | 1,369 (1,345 to 1,428) | 914 (882 to 992) |
| `lto = "off"`, which inlines nothing between a crate's own units | 2,115 | 1,446 (1,424 to 1,585) | 1,056 (989 to 1,116) |
| That, with cold crates at 1 | 2,080 | 1,458 (1,426 to 1,591) | 1,080 (1,030 to 1,125) |
| That, with nine hot crates in one unit each, and `node` and `repo` in four | 2,356 | 1,307 (1,274 to 1,345) | 977 (914 to 1,012) |

LTO gains nothing that shows here, though a gain of a few percent could hide in these ranges. Only `lto = "off"` comes near half, and it costs the nodes 8% and the client 19% for good.

## Wrong guesses

- **Fewer units would spare copies of inlined code.** With 16, 4 and 1 units a crate, our libraries took 1,334, 1,346 and 1,313 s. That trial's code did not compile to the end, so it timed no load.
- **Cold crates would be much cheaper at a lower level.** They saved 3%, which is not worth a list to keep up.
- **A few functions would hold most of the code.** In `node` and `repo`, which take 338 and 297 s, no name has over 5% of the crate's 10 MB.
  Drop code is a quarter of `node`. B-trees and sorts are 28% of `repo`, with 114 copies of the stable sort. Halving needs fewer kinds of maps, iterators and futures at hundreds of places. That was not tried.

## The small build

`ogv-small` leaves out the command line, working copies, Git, MCP, the page and HTTP. It hands other commands to `ogv`, so the benchmarks needed no change.
An edit in `node` costs 180 processor seconds even with incremental builds, against 34 in `view`. So the goal of 45 s on four cores needs `node` split. Its speed against a release was not measured.
