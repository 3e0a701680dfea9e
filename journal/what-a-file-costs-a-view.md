# What a file costs a view

## The problem

Three nodes spent about 1,400 µs on an operation of `peak`, and 41% of that went on bringing files up to date and looking at them. Nearly half of that was loading files that were not in memory.
Under load, a list of all conflicts took 3 to 10 s.

The figures here are shares of the nodes' samples, at 2,500 operations a second on 30,000 files, for 10 s. Each is from one profile on a busy machine.
Such a run meets about as many cold files for each operation as a minute does with 50 files for each operation a second.

## What each change gains

| Change | Before | After |
|---|---|---|
| Hash nothing ahead of a digest while more than 200 operations come in a second | 6.7% | 0 |
| Load a long file without expanding it, and leave the text out of a version's hash | 7.2% | 3.1% |
| Keep a name that claims have only kept without a track: loading and moving it on | 5.0% | 2.0% |
| The same: reading it | 2.7% | 1.3% |

The shares after are of a smaller whole. With other parts made cheaper too, this work was then 31% of 1,000 µs: about 310 µs, from 570. The aim was a third.
The last two changes below were not timed by themselves.

**Hashing ahead** went on for 150 s after any digest, with a quarter of a core on each node. The files that it hashed had mostly changed again before anyone asked.
Now a digest under load does all of its own work, and so takes longer.

**A long file's first record** is a Zstandard frame, which its image uses as it is. Yet a load expanded it, copied the text twice and hashed it, only to count its lines and find where the text starts.
The store that compresses it now notes those in a skippable frame behind it, so whatever else reads the record is as before.
A version's hash needs no text, since the step's origins name each line by the hash of its operation.

**A name track** took two reads, a dozen allocations and 1.5 kB, for one edit. The content's first record has the same `Create`. The only other edits that most names ever get are the keeps of claims, which
are never open. `FirstName` takes those and their `Publish`. Anything else makes it a track.
That replays its few patches, so a held edit in the test of budgets now reduces 48 patches, and not 39.

With both, a file of up to eight links is loaded on the thread that has the request. Before, any cold file that had been edited went to another thread, which costs 90 µs.

**A list** looked at every file that waited to be reduced, at a past cut, in case a claim had been voided there since. It now asks for the claims that have just ended.
The first try looked at no waiting file at all, and the test against the model failed at its first seed: a conflict can close and open again. So it still looks at those that have been contested since its cut.

**A new change** is in no index while it is pending, so its files now wait for its step, and are visited once.

## Not built: leaving cold files cold

The plan was for a node to tell, without loading a file, that an edit from another region opens no conflict. That takes the file's live gaps, its pending claims and how it ends, since
a node trusts no author: a third form of the rule, beside the image and the track.

Once loads were cheap, all loads in the background took 1.4%. Some of those files are read in that region later, when their patches must come from the log.
And the default cache holds all of a node's files at the sizes that we aim for, so in a long run none stays cold. It would pay only where memory is far smaller than the tree.

## Where the rest goes

In one run on 60,000 files, images took 122,000 patches of content, and about 40,000 went to tracks. Those were nearly all of changes that had failed:

| Patch that needed a track | Count |
|---|---|
| A `Void`, which holds all of a change's files, though only one may be stale | 9,300 |
| A decision on such a change | 8,000 |
| A `Publish` | 10,100 |
| A stale attempt's `Withdraw`, and the listings of later attempts | 6,200 |
| An edit or decision in one file | 3,600 |

An image takes a patch in about 12 µs on that busy machine. A track, with its names, the index and the notices, takes about 140, of which a quarter is building it. No function has more than 2%: the time goes in waiting for memory.
Copying a patch's 600 bytes and missing the cache ten times would take about 1 µs. So the next step is fewer failed changes, or an image that can hold a voided edit which meets nothing.
