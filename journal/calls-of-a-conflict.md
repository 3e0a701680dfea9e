# The calls that a conflict takes

**Problem.** An operation of `peak` asks for three calls: a read, a save and a read-back. The nodes counted 4.7, watchers' polls included. One operation in 25 is held, so each of those cost about 30 more.
The nodes' [counts by kind](../docs/benchmark.md#what-counts) showed where. A held change was read whole three times: for its outline, for its author's watch, and for its sides. Each reading took four calls or more, in turn.

## What was changed

| Change | What it replaces |
|---|---|
| A read-back with a conflict has all its files at one cut, and names it | A call for a cut, a second read, and a third if the two differed. The node reads twice only if its view moved on meanwhile, or a file is another node's. |
| A **dossier**: a conflict's files, operations and paths, from the node of one file | The first file; its attempts; their parts; the other files; the notes; a probe for each directory; the contenders' operations |
| **Sites**: the notes and occupants of many paths | A call for the notes, and one for each path and each directory above it, each of which went to another thread |
| A landing keeps the dossier that its outline needed | Reading it again for the sides |
| An outline that nobody may open asks only whether its paths are free | The dossier, for every change that creates or moves a file |
| A late decision asks its own files, and its result has the conflict as it is now | A search of the region, and then the author's call of `outcome` |
| A session remembers where it met a conflict, and Python keeps the last two readings | A search of the region for `conflict(id)`, and a read of the past in `decide` |
| A client that lacks grants is sent those that a conflict or notice names | A call for the authors, which a client with its own connections nearly always made |
| A node finds a recent operation by the start of its id | Decoding and hashing it, which was 0.7% of the nodes' time |

A dossier may lack anything but its first file. The client's own logic asks for what is missing, as it did for everything before. So a wide change, a crowded conflict or a node that is down takes the old number of calls, through the same code.

## Figures

Calls for each landed operation of `peak`, at 2,000 a second on 30,000 files and three nodes, in one run of 10 s each. Times on that machine varied too much to compare, so these are counts.

| | Before | With one-cut read-backs, sites and a first dossier | With all of this, and notices that need no read |
|---|---|---|---|
| Reads, saves and read-backs, with the load's probes | 3.28 | 3.23 | 3.23 |
| Watchers' polls | 0.19 | 0.18 | 0.17 |
| Outlines, sides and conflicts by id | 0.34 | 0.30 | 0.06 |
| Operations and claims | 0.43 | 0.29 | 0.03 |
| Paths, notes and cuts | 0.42 | 0.12 | 0.05 |
| All | 4.67 | 4.15 | 3.53 |

The last step has the change to watches too, so its own share is not known. In `fleet` at 1,000 a second, calls for authors went from 0.22 to 0.04.

The two builds also ran side by side on the same cores, three times, at 1,000 a second. The later has other work on watches, lists and claims too.

| µs an operation | Before | After |
|---|---|---|
| The client | 893, 811, 836 | 757, 709, 760 |
| The nodes | 2,297, 2,170, 2,218 | 2,297, 2,179, 2,265 |

So a quarter fewer calls did not lower the nodes' total at that rate.

`crates/client/tests/lines/calls.rs` holds the counts for each job, by the node's own figures.

## A conflict by its id alone

Offered 12,000 a second, `peak` spent 160 to 220 µs an operation on `conflict_by_id`, in under 0.005 calls. We suspected watchers that catch up, but they name a change's attempts, and so its files.
The callers are the hot file's rival deciders, who have only an id and a cut, as a person may. An id is a hash, so only the index knows its file, and the index forgot that when the conflict closed.
A late decider thus had a node rewind every file that had been contested since its cut. The later it was, the more files those were.

Now the index remembers the files of the last 4,096 closed conflicts that were of no change, and a search by id looks at that one file. If the index never saw the conflict, the search starts with the file that has the most open,
and ends where it finds it. The two were not measured apart.

These are alternate runs of 10 s on a busy machine. `peak` was offered 3,500 a second, 400 of them on the hot file, and landed 2,300 to 3,000. With the hot file's usual share, such calls were too few to show.

| `conflict_by_id` | Before | After |
|---|---|---|
| `peak`: µs a call | 7,119, 2,328, 6,054 | 537, 446, 379 |
| `peak`: µs an operation | 25, 8, 21 | 1.5, 1.3, 1.3 |
| `fleet` at 1,500 a second: µs an operation | 33, 44 | 46, 31 |

The nodes' total did not show it: 1,455, 1,451 and 1,362 µs before, and 1,498, 1,620 and 1,470 after. The client's code is the same, and its time rose as much, so we put that down to the machine.

`fleet` gained nothing that could be seen. A search for a change's conflict, or for one that is not in the index yet, first works off the queue of changed files. That work is owed anyway, but is counted for the call.
A change's conflict that has closed is still sought in every contested file. So is any closed conflict at the nodes that do not have its file, when a region has several and the one that was asked is among those.

**`dossier_at` was left as it is.** It took 0.7 ms a call here, and has no one dear part. Of the nodes' time, all reads of conflicts spent 1.8% on their sides and outlines, 1.4% on finding and fetching operations, 0.8% on rewinding,
and 0.5% on reducing name tracks. A file that has not changed since the cut is not rewound even now, so to skip rewinding for far edits would save under 1%. At the hot file's full rate it may be more.

## What was not done

- **A verdict in the save's own answer.** The read-back travels in the same message, and the load needs its lines anyway. A verdict at admission would also be another rule beside reduction: an edit can lose to one in the same pack.
- **Sides at the present cut.** That would spare a busy file's node the rewinding. But Python fills in an outline's contenders when they are first used, and a decision covers what was shown, so the sides must be of the outline's cut. `conflict(id)` does read the present.
- **Having the node check that the tree's side still stands.** Keeping that side costs one read, so four calls in all. As a condition on the save it would have to survive a repeat and the outbox, where nothing may be refused, and drafts that are signed elsewhere would still need the read.
  That is a second path for 0.02 calls an operation.
- **The writers of a file's lines in a dossier.** They are inside its image, which the node does not open. A client that does not know them makes one more call.

## Wrong guesses

- The first dossier followed only a conflict's `attempts`. Those are a node's claims, which list edits and have none, so it found no other files and saved half of what it should. The test that counts calls showed that.
- An outline skipped the dossier for a held delete if the file's deepest edit was its creation, taking that to mean that it had no other. But an edit in the same second is no deeper, so the outline left out its author.
  The account of lines found that in 5 of 90 seeds. It now [reads that file](cost-of-a-held-edit.md) to tell.
- We expected the client's decisions to have a hot spot. They are 18% of its time, and no function has over 1%.

## The client's own time

The same work trimmed the plain path where it touched it: a file with no step since its base is not copied, and a plan with no new path skips what is about paths. That was not measured by itself.
The profile is flat. Signing is 3%, unpacking 3% and TLS 2%, so with system calls and hashing the floor is about 130 µs of 900. The allocator takes 20%, nearly all of it in waiting for memory.
Two generators side by side took 559 µs an operation on one thread against 728 on eight, but 703 on two against 771 on 32. So it is the passing of tasks between threads that costs, and not their number.
