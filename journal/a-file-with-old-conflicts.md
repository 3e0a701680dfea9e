# A file with thousands of old conflicts

## The problem

`peak` leaves about 25 conflicts a second open for good, so after 80 million operations the hot file has some 17,000. In a long run on 24 machines, that file's nodes spent over a fifth
of their time on taking edits back or replaying them, for reads at past cuts that took 36 ms each. Another 8 to 10% went on spelling out every conflict for whoever read all outlines.

Figures here are of three nodes and the load on four busy cores, with the `timing` profile and round trips of 60, 100 and 150 ms. Each is from one run. **No change was timed by itself.**

## What was wrong

We had guessed that taking an edit back was too dear, at 25 µs. So we printed every read of the hot file's past. Most took back under 200 edits, in 1 to 3 ms. The time was in others, which took back thousands,
in 100 to 1,000 ms. Partway through the run a node had lost the file's track and all its earlier versions. Reading the code then gave three ways for versions to go. We did not confirm which of them had struck.

| Cause | Now |
|---|---|
| A file leaves the queue before its checkpoint is made. A list then has a second thread make one too, and the loser dropped the track. | One at a time |
| A track was taken out of the cache for each patch, and came back as a newcomer, which is the first to leave. | It keeps its place |
| A version was weighed as a share of its track, and the newest counted whole against their room. Past a fifth of the cache's shard, one version was left. | It is weighed by what a copy takes |

These followed the number of open conflicts:

| What | Now |
|---|---|
| A read of all outlines spelt each out from records on disk | It uses the outlines that lists keep. One whose edit rests on a settled edit is kept too, for as long as the edits under that stay applied. |
| A past version with a repeated operation forgot every outline | Only those that name it |
| A dossier of an edit on a settled one searched all conflicts for an undo's copies | The ledger has an index of those |
| Working out a watcher's notices read every waiting edit at both cuts | Only those of conflicts that differ |

A past version is also made by adding to the one before it, where that takes under half as many links. Adding one from the log took 15 to 45 µs, and taking one back about 20.

## Fewer answers for watchers

A held edit's author heard that it was held, which its landing had said, and then that it was decided. Each answer read outlines at the file's node. Now, for a watcher that lands its own edits, only the news that one
has been pushed out goes at once. The rest waits up to 400 ms, and no outline is read for an edit that the same answer tells is settled. The price is that a rival hears later, and not at all of a conflict that has closed by then.

## Where it stands

`fleet` at 250 edits a second to the hot file, for 45 s, side by side. The later build also has the other work of that hour, on deciding among it.

| | `5521866d` | `12b68c80` |
|---|---|---|
| Nodes' µs an operation | 4,516 | 4,312 |
| p99 of a landing, ms | 3,670 | 975 |
| A read at a past cut; a dossier there, ms | 7.4; 1.9 | 1.8; 1.3 |
| Watchers' calls an operation | 0.96 | 0.74 |
| Landed to hearing it displaced, median in ms | 82 | 74 |
| Choices `not_taken`, beside about 3,100 decisions | 260 | 382 |

We did not find out why more choices were refused. Nothing on this page judges one.

`peak` at 300 edits a second to the hot file, for 24 s, on `12b68c80`. The conflicts were made by 50 s of a load that was patched to decide none. The earlier build was not run so.

| Open conflicts | Nodes' µs | p99, ms | A list: first page; all, ms | Nodes' memory, GB |
|---|---|---|---|---|
| 30 | 3,947 | 140 | 3; 4 | 0.65 |
| 12,000 | 5,094 | 354 | 5; 272 | 2.0 |

Over 500 µs of the difference is the load's check that regions agree, which reads all outlines at 55 ms a time. Much of the rest is copying the track for each version: its maps have one level of chunks, so a copy still follows the conflicts.

**The cost of a hot edit has hardly fallen.** It is five calls and 95 kB, mostly dossiers, and no stage takes over a tenth. The file was not run at 1,000 a second with its decisions, for ten minutes, or from Python.
A keep of a conflict that is older than all kept versions still takes about half a second, for its count.

## What was tried and dropped

- **Old held edits out of memory.** It would have made checkpoints smaller, but digests and outlines need those records, and would read them from disk. It is in `73a9ef97`, and was not timed.
- **A mailbox that starts 20 s back, and stand-ins for a view that has gained shards,** to spare watchers a look at the past. Both of their stories still counted such looks, and asking the views for one author's notices mends every gap. They are in `48a9bee3`.
- **A track made from an image,** with no history, for a held change's uncontested files. Held changes fall mostly in the busiest projects, whose tracks are in memory, so we estimated 2% of `peak` and did not build it.
- **A cache of summaries for a file's log.** `fleet` asks for 100 operations once in 150 edits, so it would never be hit.
