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

## What was not done

- **A verdict in the save's own answer.** The read-back travels in the same message, and the load needs its lines anyway. A verdict at admission would also be another rule beside reduction: an edit can lose to one in the same pack.
- **Sides at the present cut.** That would spare a busy file's node the rewinding. But Python fills in an outline's contenders when they are first used, and a decision covers what was shown, so the sides must be of the outline's cut. `conflict(id)` does read the present.
- **Having the node check that the tree's side still stands.** Keeping that side costs one read, so four calls in all. As a condition on the save it would have to survive a repeat and the outbox, where nothing may be refused, and drafts that are signed elsewhere would still need the read.
  That is a second path for 0.02 calls an operation.
- **The writers of a file's lines in a dossier.** They are inside its image, which the node does not open. A client that does not know them makes one more call.

## Wrong guesses

- The first dossier followed only a conflict's `attempts`. Those are a node's claims, which list edits and have none, so it found no other files and saved half of what it should. The test that counts calls showed that.
- An outline skipped the dossier for a held delete if the file's deepest edit was its creation, taking that to mean that it had no other. But an edit in the same second is no deeper, so the outline left out its author.
  The account of lines found that in 5 of 90 seeds. A held delete reads the dossier again.
- We expected the client's decisions to have a hot spot. They are 18% of its time, and no function has over 1%.

## The client's own time

The same work trimmed the plain path where it touched it: a file with no step since its base is not copied, and a plan with no new path skips what is about paths. That was not measured by itself.
The profile is flat. Signing is 3%, unpacking 3% and TLS 2%, so with system calls and hashing the floor is about 130 µs of 900. The allocator takes 20%, nearly all of it in waiting for memory.
Two generators side by side took 559 µs an operation on one thread against 728 on eight, but 703 on two against 771 on 32. So it is the passing of tasks between threads that costs, and not their number.
