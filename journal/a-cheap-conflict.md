# A cheap conflict

## The problem

Delay makes edits stale, stale edits are held, and deciding them adds delay. The usual held edit cost three or four plain ones, but a few decisions cost hundreds,
and they grew dearer as a cluster fell behind. In `peak`, over a fifth of the client's time went on hashing operations that deciders had fetched, and nodes sent 45 kB an operation, of which 15 were files.

The rule is now that **no decision reads anything whose size follows the open conflicts, the delay or other files' history.** The last section says where that still fails.

All figures are from a busy machine, with three nodes and the load on four cores, at round trips of 60, 100 and 150 ms. Each is from one run. Those marked † are from the experiments against 0.5.0 that these changes began as.

## What each change gained

| A decision read | Now | Gain |
|---|---|---|
| Every ancestor of its rivals' edits, the import among them, to learn what those removed | The file's node says that: `WantedConflicts::Exchanges` | `peak`: 46 kB an operation became 21, and the client took 17% less † |
| Every conflict of the file, if its edit was built on a settled one | The node puts just the copies of that edit in `behind` | The hot file in overload: nodes took 16% less, and 35% more was decided † |
| The same, for a lost undo or a change on a settled edit | Only held edits that may be copies: `Borrowing` | Not measured. The loads do not reach it. |
| The edit that the held author had read, often the import, for its position | The index of operations says that | Not measured alone |
| Its sides at the cut of the listing, which took a rewind | At the present, unless the conflict has been closed | The hot file: dossiers took 383 µs an operation, and now 271 |
| The file again, to see that the kept side stands | Not within 5 ms of the dossier | 7.5 calls for a held edit became 6.6 † |
| All of a file's conflicts, to decide eight | A short page from a random id: `sample_conflicts` | With 250 open, lists took 70 µs an operation, and now 14. A sample costs the same at any number. |
| The whole file as the held author had read it, for the [count](counting-a-decisions-lines.md) | The same. What readers were sent at about that time was [taken out again](#why-the-rough-count-went). | 3.5 to 5.7 ms a count became 0.8 while it was in, and 13 in an overload before |
| The whole file, twice, to learn that it came too late | A dossier of a closed conflict has no lines | Not measured alone |

Together, side by side with the build before them, in `fleet` with 250 edits a second to the hot file and 250 conflicts left open, for 50 s:

| | Before | After |
|---|---|---|
| Nodes; client, µs an operation | 4,653; 2,147 | 4,356; 1,812 |
| kB sent an operation | 134 | 106 |
| Decisions made; too late; `not_taken` | 3,385; 928; 184 | 3,672; 638; 139 |

At so low a rate, over half of the nodes' time is the cost of packs. The later build also has other savings on those and on admission, and its count still missed after stalls, as told below.

Side by side in `peak` at 800 a second, the earlier build tipped and the later one held. The earlier landed 641 a second with a p99 of 7.7 s, sent 72 kB an operation, and had 106 choices `not_taken` beside 957 decisions.
The later landed all, with a p99 of 309 ms, 19.6 kB, and 6 beside 593.

## The count on a busy file

The count needs the file as the held author read it. An edit names only the deepest edit that it saw, so that cut is made of two or three packs and what they depend on, which may be a second older.
To read exactly there, a view takes a second's edits back out of a track, at about 25 µs each. One decision in 14 on the hot file needs that. The cost grows with the rate, and with the age of the conflict, as older versions are thinned out.

| Option | Why not |
|---|---|
| Count backwards from the present, by what each edit since has added and removed | It reads every edit since, and most of their dead text is on disk. |
| Rewind to a cut that the view has passed through | Versions of 20 s ago are hundreds of edits apart. |
| Bound the count from the present view | It is needed for texts such as `Ok(())` that the file has dozens of times, where no bound decides. |

So in `943038d0` a crowded, busy file kept what its readers were sent, every eight edits for a minute. Those share nearly all their bytes. The count took the last one from before the view had the cut's last pack.
We thought that no further from what the author read than the exact cut was, and a move changes no count.

At first one stood only for 128 edits or 250 ms. A stall leaves wider gaps, so it missed just when the cluster was behind: 6.6 ms a count. It then stood for up to a second, if the file was busy throughout. That was not timed again.

### Why the rough count went

An edit that adds or removes an equal line does change a count. With one just before the contest, the same `--all` was refused on a calm file and doubled a line on a busy one.
The count has since been made [to bear an early version](counting-a-decisions-lines.md#equal-lines-elsewhere). But a version that is too early still lacks a new line that a third author goes on to move, and then the answer would depend on what one node happens to keep.
So the file is read exactly again, at the cost given above. The figures of this page are from before that.

## Where it stands

| | Nodes and client, µs | Calls |
|---|---|---|
| A plain edit, at 1,500 a second | 1,050 to 1,340 | 2.1 |
| A held edit with its decision, less its rival, at 1,170 saves a second | About 3,550 | 7 |

That is three plain edits of the same build, and the floor is two, as it is two saves. The rest is flat: three or four polls of watchers, a dossier, and a track in each region.

In `peak` at 1,500 a second, nodes send 17.1 kB an operation. Reads are 11.5 of that, read-backs 2.2, checkouts 1.9, and everything about conflicts 1.4.
With 6% held, conflicts take about a fifth of the nodes' time and a quarter of the client's.

The hot file was not tried at 1,000 a second, which four cores cannot carry. At 250 and 300 a second its open conflicts stayed level for a minute. At 480 the four cores tipped, before the count was changed.
From Python, beside 1,000 open conflicts, an edit took the nodes 3,903 µs at 250 a second, against 3,179 for an ordinary one. Offered 800, both builds landed only 340, at 9,411 µs before and 5,620 after. Neither was a release build.

The simulator's budgets count 6 calls for a held edit and its decision in every scene. It sends 9.9 kB on a calm file, 9.7 after a large import, 12.8 after a thousand edits and 13.9 beside a thousand open conflicts.

## What was not built

- **An image that takes a void.** Tracks are a tenth of the nodes' time in `peak`, and we guess that two thirds of their uses are for a held change's uncontested files. But those are the cheap ones, and the decider's region needs their tracks anyway. That leaves about 4%.
- **A dossier of the stretch.** A dossier of the hot file is 110 to 260 kB, mostly its writers, and opening it is 15% of the client's time there. But a report has the whole text, and twins, moves and the count all look at the whole file. It would take lazy text and new rules, for about 2% of `peak`.
- **Outlines without sides in notices.** It would save about 3% of the nodes on the hot file, but a watcher would lose `suggested`.
- **One poll for an edit that is held and then decided by its author.** The notice would wait until the decision, and needs a mark that the read-back has shown it. That is about a tenth of a held edit, and 1% of `peak`.
- **A drop with no read.** The loads read the sides first, as a careful agent does.

## What still grows

- An old conflict's stretch widens as its lines are rewritten, and a keep fetches the operation of each who has written there since. Arbiters on the hot file are sent about 30 kB of sides and 20 of operations.
- A dossier has the whole operation of each contender, for its message, and a keep reads all that a rival change did in other files.
- An undo fetches the writers of the lines that it brings back, if others have since removed some of the undone lines.
- The count reads a busy file at a past cut.
- A closed conflict's sides, and Python's decisions on a listing, are read at the listing's cut. That is cheap for 4 s.
