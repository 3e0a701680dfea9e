# Fuzzing, and hostile clients

**Problem.** A panic ends a node, and an operation is saved on every node for good. So one bad input from a granted key could take down
a whole cluster, and again after each restart.

**One set of targets, run two ways.** The targets are plain functions in a workspace crate, so the tests run them seeded and they cannot
rot. One small binary outside the workspace puts any of them under libFuzzer. Mutating a signed operation only ever tests the signature
check, so `script` reads its bytes as choices, and signs what it builds.

## What the fuzzer found

One run of each target, with no sanitiser, on a loaded machine. None passed 150 MB.

| Targets | Seconds each | Inputs |
|---|---|---|
| `operation`, `layout`, `checkpoint`, `word`, `request`, `response` | 90 | 250,000 to 2.0 million each |
| `patch`, after its fix | 60 | 1.6 million |
| `bundle`, `settings`, `disk`, `working-copy` | 160 | 28,320; 40,356; 47,704; 9,236 |
| `client`, `http`, `script` | 720 | 131,069; 99,415; 25,813 |
| `peer`, after its fix | 480 | 45,643 |

It found two panics, both out of a client's reach. A peer's `Find` with a range that runs backwards panicked in a B-tree. A patch with its
parents out of order decoded, and panicked when it was encoded again. Each is now a seed.

## What reading found

I expected the fuzzer to find the costly inputs. It found none: its inputs are a few kilobytes, and these need thousands of items that agree
with each other. They came from reading each list and loop for what a client controls. Each was confirmed by a test in
`fuzz/tests/fuzz/hostile.rs` before it was fixed. Figures are the test's CPU time and peak memory, in a debug build.

| Input | Before | After | Fix |
|---|---|---|---|
| 64 small operations that each copy a million lines | The audit's replay ran out of memory at 5.6 GB | 0.7 s, 47 MB | The audit passes over a file that would take 128 MiB |
| 10,000 files that claim one path, then a digest | Stopped after 60 s | 0.7 s | The best claim on a crowded path is remembered for each cut |
| One operation that gives a file 65,536 paths | Stopped after 60 s | 2.1 s | A set in place of a list, which was searched under the view's write lock |
| One id 5,000 times in `fates` | 25 million fates, 1.9 GB | 41 MB | Each id is answered once, in `Authors` too |
| 2,500 held edits that span the same winners | An answer over a frame, 661 MB | 57 MB | A read lists 100,000 contenders; a digest takes one conflict at a time |
| A listing of 17,000 long paths | An answer over a frame | Pages | A page also ends at 8 MiB |
| One part published 50 times | The view's log grew 17 times | It does not grow | Once for each stream |
| A frame of empty submissions | Each two bytes became an item in memory, before any limit | 4,097 are kept | The decoder drops the rest |
| A path or prefix of 1 MiB | Repeated in the error | Its length is given | |

The first was the worst: every node that serves the file audits it sooner or later, and would have died again after each restart.

An answer over a frame used to close its connection, which between nodes also carries replication. It is now `too_large`.

## Hunks that jump

300,000 hunks that alternate between a file's ends took 6 s, as the cursor crosses the file for each. Sorting an edit's hunks would cure that input, and
not the same thing spread over many edits. Reading for the same shape found a second square: each hunk shifts the list of its maker's spent gaps, which also
hits an ordinary large edit when it is displaced.

A tree for every file would cost the common case memory and time. So the cursor counts how far it has travelled, and once that equals 64 crossings the runs
move to a linked list with an index by gap, until the next checkpoint. The list of spent gaps becomes a tree when a change would shift 2,048 entries.
Neither shows in a stored form. With both forced on from the start, the random comparison with the definition passed too.

| µs a hunk, on a loaded machine | In one edit | Displacing that edit | An operation each |
|---|---|---|---|
| 30,000 hunks, before | 2.4 | 58 | 4.1 |
| 30,000, after | 0.6 | 1.1 | 2.5 |
| 300,000, before | 14.7 | 1,585 | 17.9 |
| 300,000, after | 0.9 | 1.8 | 3.8 |

`docs/fuzzing.md` lists the costs that remain.

## The decoders of 0.4

Reading the targets beside the wire's types showed that they passed without reaching much of it.

| What was wrong | Now |
|---|---|
| Of the 17 queries, 13 had no seed, and no seed was a chain of calls. | Each has one, and a script ends by asking them all. |
| `response` decoded a type that clients no longer receive. | It decodes `Answers`, and the conflicts that are encoded inside. |
| The seeds of peer calls were one number off, so nodes took them for other calls or refused them. | Making the seeds fails if a node calls one malformed. |
| The tap between nodes spoke only in calls, so no feed link worked. Three seats need none, and a fourth node never became ready. | It relays any message, and `feed` is a target. |

`feed` then ended a node within 500 rounds: a message said that the next would come in 2⁶⁴ − 1 seconds, which overflowed the clock. Only a node can send that. The period is now bounded.

Nothing else failed in 900,000 mutations of each format, 4,500 of HTTP, 2,250 of a client's frames, 2,000 of the feed, 1,600 of peer calls and 600 scripts. Those ran in a debug build, and libFuzzer was not run.
