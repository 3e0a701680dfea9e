# A crowd of rival changes

## The problem

With no fault at all, three loads stopped the main job. Each is a script in `checks/bugs/tests/whole`, on three nodes with round trips of 60 to 150 ms.
All figures are from single runs on two cores of a busy machine, with the `quick` profile.

| Load | Before | After |
|---|---|---|
| 200 changes with a condition on one directory | 1 had ended after 45 s | All after 1 s |
| 200 moves to one path, on four cores | 4 after 45 s | All after 2 s |
| 800 changes to one line | None after 45 s, and an edit of another file took 16 s | All after 3 s, and 0.5 s |
| 3,000 of those | Not run | All after 8 s, and 2.3 s |
| Eight agents move one directory of 60 files, round after round | The nodes took 0.7 s for the first round, and 11.8 s for the 13th | 0.3 to 0.7 s for each of 55 |
| One path is created and deleted | With only the first three changes: 14 ms a round at first, and 78 ms after 600 | 9 ms, and 11 ms after 1,800 |

The first three changes below were measured together, so only the profiles say which one each load needed. The later versions of the third, and the fourth, were each measured as the only difference.

## A change that cannot land waits for nobody

Only a stale change ended at once. One whose condition had failed, or whose path was taken, first gave way to every older rival. So a crowd ended one at a time, at several round trips each.
The plan was to add the failed condition to the list of hindrances. The moves to one path showed that the list was the fault. Now any obstacle ends a change, unless its client will make new edits that meet it.
To wait could only have helped if a pending rival happened to clear the way, and nothing promises that.

## Four rivals are enough

Each driver found all its rivals, every 100 ms, and told each older one that it deferred. Of the nodes' time with 800 rivals, 25% went to comparing slots, 12% to asking whether each was an attempt, and about 25% to the drivers' lists and calls.

One older rival is reason enough to wait. So a trial goes through a file's pending claims oldest first, stops at four that it must wait for, and says that it may have more. Such a verdict never leads to a `Publish`.
Only the few oldest attempts see all their rivals. The oldest of all is among the four of each rival, so all defer to it as before. It now tries again when all have, and not after each. Calls for overdue attempts go in one message to each node.

Four and not one, since an attempt that has been deferred to need not be a rival of the others that the younger one has met. One that is left out waits at most the half second after which the younger attempt is voided.

| Option, only reasoned | Why not |
|---|---|
| One promise for all older rivals at a cut | Who is a rival depends on the cut, and with conditions on who asks. The promise would be hard to state. |
| The oldest asks each node to make its attempts defer | A whole round trip in place of half, for the usual case of two rivals |

## Name tracks are kept

`reduce_at` was 80% of the nodes' time in the contended moves: each question about a file's name replayed its track from the last checkpoint. `namespace/tracks.rs` now keeps the track, moves it on, and rewinds it for an earlier cut.

| Version | Rounds of 0.5 s | Then |
|---|---|---|
| One cache for the newest tracks and the rewound ones | 31 | Up to 43 s a round |
| A cache for each, with one lock and not sixteen parts | 47 | Up to 19 s |
| It also borrows the track of a file that is in memory anyway | All 55 | |

We first took a cache to be enough. But nobody decides the held moves, so the tracks grow, and a trial goes round all 60 of them. Once they do not fit, nearly every look misses. The files' own cache is twelve times as large, and had the same tracks.
The cliff is only further off: tracks that outgrow that cache, or a sixteenth of it for the files of other nodes' shards, are replayed again.

## A deleted file is left alone

Each create of a path makes a new file, and all that have had the path may be rivals. So each create or delete had every earlier file reduced again, which was 70% of the nodes' time, and each trial replayed their names.
The table of files now notes one that is deleted and has no pending claim. Nothing that other files do can matter to it, so it is passed over. Its row under the path is still read, which is the small growth that is left.

## What still grows

| With | Nodes / client, ms, in the first and the sixth hundred | Profiled cause |
|---|---|---|
| An undo that is undone again and again | 9 / 5, and 35 / 36 | Each undo follows the whole chain of undos. The client works through it in `left_undone` and `Voids::of`, and has the nodes trace and send each. |
| Work on one branch | 4 / 2, and 15 / 7 | `View::branch` reads two rows for every open work at each read, which is 42% of both sides' time. The client lays all of a file's work again, in `lay_lines`. |

Neither can be ended on the node alone. A branch's reader names every work that it knows, and the state is a hash of all of them, so that takes a reading of the form "what is new since this state".

A trial still sorts a file's pending claims, which was 8% of the nodes' time with 3,000 rivals, and looks at each file that wants the same path. If more than a few dozen patches have come since its cut, it may replay the file's content: that was 40% of a short profile with 800 rivals.

## A full disk, and one that stalls

A view that could not write kept up to 256 MiB of its logs, whatever the node's memory, and a node with a cap of 512 MiB aborted. The bound is now half of the view's cache, and that node peaked at 272 MiB.

A sync that neither ended nor failed raised no alarm, as the seats still answered each other. The store now notes when each write began. A probe that syncs a file of its own would also cover an idle node and one with no seat, but would add syncs to every disk.
