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

## Reads that are older than every version

With that build, 24 machines held 30,000 a second for 11 minutes, and then the hot file's nodes fell behind. At minute 5 a third of their time was in replays from a checkpoint, for 26 to 54 reads of the past a second.
Restoring the checkpoints was a sixteenth of that, so we take it that a few of those reads each added tens of thousands of links.

We had guessed that an edit's own cut is far older in some streams than in others, or that versions were lost again. Neither showed on three nodes, with 300 edits a second to that file for 50 s and every such read printed.
None of about 290 replayed, and no cut was over 1.3 s old. **So the fault was not reproduced under load**, and what follows is from the code and the profiles.

- A node with a cache of 12 GB gave each kind of one file's versions about 35 MB, as its tracks were in 16 shards of 192 MB. A checkpoint makes a track anew, so we estimate that they went back 20 to 40 s.
- Each author decides its held edits one after another. Once it is that far behind, each count replays, which puts it further behind. Nothing that was replayed was kept.
- A reader looked for versions a second time with the file unlocked. It found none whenever the track was taking patches, and so could not add to the nearer one.

| Change | Gain |
|---|---|
| A crowded file keeps what it replays from a checkpoint, with a version every 16 to 256 links. Readers of one stretch wait for one replay. | In a test with 300 packs, a read adds 13 to 17 patches where it added 74 to 90 |
| Shards of tracks are 2 GB or more, and tracks get half of what a cache has beyond 4 GB | That node has about 540 MB for each kind. Not timed. |
| A track of 16 MB keeps four times as many versions, for four times as long | Not timed |
| A reader takes the versions once, under the lock | Not timed |

Such a read still takes far more than a millisecond at 1,000 edits a second. A pack may rest on a cut that is a second old, so hundreds of links lie between what the cut has whole and its last pack, at 20 to 45 µs each.
The first reader of a stretch still pays for its replay, and stretches that do not fit their room are replayed again.

Three other nodes, with the same shards as each other, spent 27% of their time on making tracks again that had left the cache. We did not find out whose, or why they left.

## What was tried and dropped

- **Old held edits out of memory.** It would have made checkpoints smaller, but digests and outlines need those records, and would read them from disk. It is in `73a9ef97`, and was not timed.
- **A mailbox that starts 20 s back, and stand-ins for a view that has gained shards,** to spare watchers a look at the past. Both of their stories still counted such looks, and asking the views for one author's notices mends every gap. They are in `48a9bee3`.
- **A track made from an image,** with no history, for a held change's uncontested files. Held changes fall mostly in the busiest projects, whose tracks are in memory, so we estimated 2% of `peak` and did not build it.
- **A cache of summaries for a file's log.** `fleet` asks for 100 operations once in 150 edits, so it would never be hit.
