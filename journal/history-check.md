# Checking the promises from outside

## The problem

The simulator leaves out TLS, HTTP, the real disk's tables, working copies and true parallelism, and its checks use the
product's own code. We wanted a check on real processes that shares none of it. It was written from the manual and
`ogv --help`, without reading the Rust.

## What does a token mean?

Almost every promise is about the set of operations behind a token, and an answer does not list them.

| Option | Verdict |
|---|---|
| Infer it from what reads show, as a linearizability checker would | Not built. A held edit shows in no text, and a client sees one file at a time. |
| Page through the log at each token | Not built. A run has thousands of tokens, and the log would be vouching for itself. |
| Export a bundle at the end, and decode its packs | Chosen. A token is a few pack positions, so each gets its exact set with no further request. A token whose pack is missing is itself proof of a loss. |

Python's standard library has no BLAKE3, so operations in the bundle are matched to ids by their bytes. Those of other
users, such as `ogv bench`, are only told apart, which is enough to check each digest's count.

## What should a file hold?

Repeating the rule of reduction would test the rule's code a third time and its purpose not at all. Instead every line
and path is written once, and each client records what it meant to add and remove. That gives the exact text after an
edit with no rival, the exact lines of a file with no conflict, and an account of every line at the end, whoever wins.
The checks took 6 s in all on a record of 29,000 calls, on a busy machine.

## What it found

- **A file's log came in a different order on different nodes, at one cut.** The first run that finished showed it, in 8 s,
  and then most runs of a minute did. The cursor is an offset, so paging across nodes could skip or repeat an
  operation. Fixed.
- **An alarm said that a view "is being rebuilt" over a minute after it had been.**
- **Many operations are stored twice when nodes are slow.** With `ogv bench --rate 3500` on an overloaded machine, and four
  faults, 41,498 of 75,331 operations were in more than one pack. Each still counted once.
- **Two gaps in the manual:** the text form of a file's id, and that a draft of a plain edit may also drop quiet copies.

After the fix to the log, seeds 11 to 17 broke no promise in 830 s of work: 126 faults, 39,222 acknowledged operations and
129,032 file reads, on 3, 6 and 9 nodes, with both placements, and two of them beside `ogv bench`.

## Wrong guesses

- We assumed one edit for each file in an operation, and that only a decision a client asked for settles anything. That gave
  six false alarms in the first run: drafts add drops of their own.
- We required no alarm at the end. The manual promises an alarm after damage, and not that it clears. The check now
  forbids alarms only on nodes whose disks were left alone.
- To save time, the checks of text skipped readings that repeated an earlier one, judged without the count of conflicts. A
  doctored record, in which a conflict vanished, passed. That is the one hole that doctoring found.
- Freshness was first checked only in calm spells. The records showed it holding through kills, pauses and lost disks too,
  so it is now checked at all times but cuts and lost majorities.
- The first `cut-then-wipe` healed the cut before it restarted the empty node, which skipped the hard part.
- Three clusters once stalled for 15 s after different faults. They stalled in the same seconds, so we put it down to the
  machine. The check has no limit on time other than its patience.

## Again, after the last fixes

One release build of `bb88b90`, on seeds that nothing had used. Everything ran side by side on one 32-core machine, at a load
of about 60. No check was changed, and none gave a wrong result.

| Seed | 120 s of the history check on | Faults | Its clients' operations | File reads | Checks passed |
|---|---|---|---|---|---|
| 90411 | 3 nodes, global | 22 | 6,885 | 22,605 | 22 of 22 |
| 90412 | 9 nodes, global, round trips of 60, 100 and 150 ms | 18 | 4,838 | 15,759 | 22 of 22 |
| 90413 | 9 nodes, regional | 20 | 5,613 | 18,209 | 22 of 22 |
| 90414 | 3 nodes, global, `--bench 500` | 18 | 8,839 | 29,573 | 22 of 22 |

Each run had all ten kinds of fault. None was on separate machines.

- **The simulator.** `ogv sim --seed 770000000 --runs 100000` kept the promises in every run.
- **The hot file.** Nine nodes with those round trips took `ogv bench --rate 2000 --seconds 25 --hot-agents 300 --hot-rate 1000 --seed 90417`,
  with nothing wrong, failed or missed. It sent 487 operations twice and 234 early. `digest` through each node, `verify --every-region` and
  `replay` gave the same four digests for 69,395 operations, and again after SIGKILL of all nine and a restart.
- **The second implementation** gave those digests from the bundle made after the restart. Its first start had failed at an import, before
  `blake3` was installed. That run's conflicts had all drained, so it proved little about the fourth digest. A bundle of 11,120 operations
  from the middle of another run (seed 90418) had open ones, and there too it agreed with `replay`.

Reading the manual against [the list of promises](../docs/promises.md) added eight rows to what this check leaves to others.
## On separate machines

Nine machines in three regions, with round trips of 60, 100 and 150 ms, at `f06eb9f` plus one change to how lists are bounded. The clients ran for 200 s
beside `ogv bench --rate 2000`. The faults were seven power losses that dropped unsynced writes (once a whole group at the same time, and once two of
a group's three seats), a wiped disk, a pause, a one-way partition, and a region cut off for 60 s. All 22 checks passed, on 44,545 calls and 7,636
operations. Two of them test nothing in this mode, as the checker is not told of the faults.

It was repeated after the last fixes, at `bb88b90`, for 70 s beside `ogv bench --rate 1000`, with four power losses (three at once, on one group), a wiped disk,
a pause, a one-way partition and a 15 s cut. All 22 checks passed, on 14,230 calls and 2,376 operations.

## Layouts, followers and overload

Reading the manual afresh after the work on speed gave five more checks and eight more faults: changes of layout, lost regions, disks from long ago, and leaders
that stop with their followers.

**Faults that others inject.** Two checks need to know when the faults were. We considered inferring that from the nodes' status, and did not build it: a
node that wrongly thinks itself cut off would excuse its own stale answer. The checker takes a list of faults with their times instead, and uses the status only to see when
a recovery ended. In a trial on four local nodes with one cut, the two checks went from no cases to 17 and 226. A check with no case now says `idle`, not `ok`.

**Service during a fault** had no check, since a limit on time fails on a busy machine. Now the fault is held until a probe has been served, with 30 s for each call.

| Found | Seed, build | Outcome |
|---|---|---|
| With a leader and its follower frozen, a file got 503 for 30 s although a whole region was up. The shard's former holders used up the four tries of a forwarded call. | 51113, `e49e9ff` | Fixed. By hand, 7 of 242 files failed before, and none after. |
| After a removal, `/v1/status` and `/v1/welcome` numbered the nodes differently, so an alarm seemed to be another node's. | 51112, `e49e9ff` | The first fix numbered them by a layout that the node had cached. Seed 62003 failed again, and added nodes were left out too. |
| `/v1/latest` twice lacked an acknowledged operation, in 447 cases, with no cut and every majority up. Three runs shared eight cores, and the calls took 2.5 s and 0.75 s. | 51128, `9f58a32` | A node stopped waiting for a group after 600 ms. [It now waits for slow seats](asking-for-the-latest.md). The check was not loosened. |

We first thought that the 503 needed no followers. A trial by hand showed that it did. Random runs aimed at it missed it four times, so the probe now reads 100 files and not 5,
and still needs luck.

One release build of `dee3104`, on new seeds, with several runs side by side on one 32-core machine:

| Seed | Cluster | Faults | Calls | Broken |
|---|---|---|---|---|
| 62000 | 9, global, 21 minutes of cuts and pauses, with one audit | 191 | 106,459 | |
| 62001 | 3 nodes, global | 29 | 114,334 | |
| 62002 | 9, global, with round trips | 28 | 71,764 | |
| 62003 | 12, regional, with round trips | 27 | 84,742 | The status's numbers |
| 62004, 62008 | 68, global, with 34 followers | 51 | 161,386 | |
| 62005 | 3, global, overloaded: tolls up to 6.3 s | 10 | 10,505 | |
| 62006 | 18, regional | 23 | 86,284 | |
| 62007 | 9, regional, overloaded: tolls up to 2.9 s | 8 | 17,342 | |
| 62009 | 3, global, growing and shrinking | 4 | 14,494 | |
| 62011 | 6, global, with round trips and `--bench 3000` | 12 | 60,275 | |

The simulator kept the promises on 20,000 seeds from 905100000 and 30,000 from 905200000. The second implementation gave the same four digests as `verify` on the bundles of 62002 and 62004,
which had 990 and 1,481 open edits. All 30 planted bugs were caught, at `e49e9ff`. There, a run of 35 minutes with 322 cuts and pauses saw two audits, and no view was thrown away.

## Before the first release

One release build of `3a6901a`, on new seeds, up to three runs at a time on 14 cores of a shared machine. No promise was broken, and no run was repeated.

| Seed | Cluster | Faults | Calls | Its clients' operations | All operations |
|---|---|---|---|---|---|
| 734001 | 3 nodes, global | 18 | 93,215 | 16,252 | 16,332 |
| 734002 | 9, global, with round trips of 60, 100 and 150 ms | 15 | 40,893 | 6,723 | 6,752 |
| 734003 | 9, regional | 19 | 84,386 | 14,523 | 14,571 |
| 734004 | 68, global, with followers | 19 | 85,962 | 14,926 | 14,988 |
| 734005 | 9, global, with round trips; only cuts of three kinds, and pauses | 12 | 30,223 | 5,148 | 5,176 |
| 734006 | 3, global, `--bench 1500` | 14 | 82,403 | 14,164 | 174,620 |
| 734007 | 9, regional, with round trips and `--bench 1000` | 16 | 70,612 | 11,800 | 127,663 |
| 734008 | 6, global, `--bench 500`; only lost, old and damaged disks, `kill-all` and layouts | 18 | 84,728 | 14,599 | 67,326 |
| 734009 | 3, global, with round trips and `--bench 6000`: tolls up to 3.1 s | 5 | 13,975 | 2,068 | 485,751 |
| 734010 | 3, global, `--bench 25000`: tolls up to 3.3 s | 8 | 17,006 | 2,658 | 330,372 |
| 734011 | 9, global, beside `ogv bench --rate 500` | 3 | 46,309 | 8,050 | 53,560 |
| 734012 | 3, global, beside `--rate 9000`: tolls up to 2.1 s | 3 | 22,918 | 3,838 | 1,323,771 |
| 734013 | 9, regional, beside `--rate 3000`: tolls up to 1.6 s | 3 | 48,510 | 8,040 | 419,467 |

The last three used `clients`, with round trips, and cut off each region for 18 s. The benchmark ran to its own verdict there, and no answer was wrong or failed. In 734012 its
2,826 clients fell 45,575 operations behind, and missed 29,295. In 734013 its rate dipped for up to 5 s after each heal, once to 166 a second. We did not look for the cause.
`needs_majority` was idle in 734008 to 734010 and 734013, and `serves_through_faults` in 734008 and the last three.

`ogv sim --seed 841300000 --runs 30000` kept the promises in every run. The second implementation gave the same digests as `verify` on the bundles of 734001 to 734006 and 734009.

A build of `36abfb8`, which adds the throttle on large operations, also passed: 734014 (nine nodes with round trips; 9 faults, 25,213 calls, 4,265 operations), 734015 (`--bench 8000`, tolls up to 3.5 s;
4 faults, 4,333 calls, 663 operations; `needs_majority` idle), and 5,000 simulated runs from 841400000. The check's own clients send nothing large enough to be throttled.

**Freshness in a cut had no check.** An answer that leaves out a group must say so, but the check excused every answer in a cut. `fresh_or_warned` now holds an answer to what it claims.
It was written during these runs, and passed on every record.

**Saves during a sync** had none either, so `checks/saves.py` is new. Seeds 734020 (100 rounds) and 734021 (500) made 57,305 saves and killed 226 syncs, and lost no line.
A debug build from just before `6564978`, which closed the gap before a rename, passed the first and lost a line in round 193 of the second. So it needs hundreds of rounds to find such a gap.

**The test of dictionaries** changed in `d2a7d72`. We measured a pack's bytes in the log on both sides:

| | No dictionary | With one | The test's limit | Share of the gain that may go unnoticed |
|---|---|---|---|---|
| Before | 24,985 | 20,886 | 21,955, for the mean of ten packs | 26% |
| After | 19,223 | 16,995 | 17,300, for each | 14% |

The new test asks a dictionary to save 10% where the old asked 12%, since text without one shrank more. It is stricter in bytes and in slack, and fails if the dictionary is unused or learnt
from hashes, so it stays.

## On separate machines, before the first release

One release build of `7f288a7` ran on nine two-core machines in three regions, with round trips of 60, 100 and 150 ms. The clients had a tenth, and worked for 200 s beside
`ogv bench --rate 1500 --files 10000`. No promise was broken, and no run was repeated.

Both runs had the same nine faults: power loss on one node, on a region and on all nine at once; SIGKILL; a 9 s pause; a wiped disk; a region cut off for about 20 s;
a 13 s one-way partition; one disk capped at 30 operations a second for 15 s.

| Seed | Placement | Calls | Its clients' operations | All operations | Idle checks | The benchmark |
|---|---|---|---|---|---|---|
| 915001 | Global, with `--beside binary` | 43,063 | 7,114 | 334,314 | `serves_through_faults` | Four binaries of 200 MiB, in about 13 s each. Longest stall 11.7 s. |
| 915002 | Regional | 49,564 | 8,182 | 343,295 | That, and `needs_majority` | Longest stall 24.7 s |

Each benchmark landed all 300,006 operations with no wrong answer, `verify --every-region` agreed, and no node logged a warning.

- **A page of `/v1/log` costs as much as all the pages before it.** The cursor is an offset, and each call walks the log from the top. With a label that one operation in 47 had, the first page of 100
  took 0.06 s and the 67th took 5 s. That made the ending take over four minutes. Not fixed.
- **Under `regional` placement, one write of the region that was cut off took 23.5 s,** about as long as the cut. That region acknowledged 125 of the clients' write calls meanwhile, and 99.9% of all
  the benchmark's writes were acknowledged in 0.7 s. The benchmark's machine could reach both sides. We did not find the cause, or confirm that the write fell in the cut.

**A working copy under power loss.** We cut the power as soon as `clone` or `sync` returned, with 301 files and with 3,000, which is past the point where the whole file system is flushed. The syncs
changed every file, and the small one also moved, removed and added some. All four times every byte was right and `status` was clean. A file written just after the command, and not flushed, was gone each time.

**Can the two newest checks fail?** We planted a bug for each.

| Planted bug | Run | Result |
|---|---|---|
| `sync` does not look at the file that it exchanged | `checks.saves --seed 915011` | Caught in the 50th round. The sound build passed 150 rounds of seed 915010. |
| Every answer calls itself complete | `run --faults cut --seed 915012`, 16 cuts | **Missed:** `fresh_or_warned` passed on 827 cases |
| The same | One cut held for 10 s | Caught, by one answer. The sound build passed. |

`run` holds a cut for about 4 s at most, and a node leaves a group out only after 5 s of silence. So those cuts give `fresh_or_warned` no stale answer to judge, however many cases it counts.
A lost majority gave 31 incomplete answers in another run, but none was stale. The check needs longer cuts, as under `clients`: 915001 had 2 answers that were stale and said so, and 915002 had 56.
`checks/saves.py` saves each file once in a round, so it never reaches the `kept-…` case.
