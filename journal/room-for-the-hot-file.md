# Room for the hot file

## The problem

In [the last full runs](the-last-full-runs.md), the hot file's node needed three to five cores, and 95,000 conflicts were open when the cluster tipped. Reads of all a file's outlines took up to 2.8 cores of one node.
A review listed more that follows the open conflicts or the delay: an undo's trace, a search by id, a list of one's own, and the file's checkpoint.

`benches/crowded-file.py` opens 60,000 conflicts on the hot file, and then runs `peak` beside them. The figures here are of three nodes and the load on five cores of a busy machine, at half of the hot file's rate.
Each is from one run, and those cores were full, so no rate or delay means anything. Go by the counts, the shares of a profile and the large ratios.

## What the profiles showed

**While all is calm, the conflicts cost little.** The busiest node took a core. Reads of all outlines were a twelfth of the nodes' time, and lists 3% of that node. Most of the rest is what any edit costs.

**The cost comes with a fault.** After a freeze of 8 s, the node itself read all outlines, to [hold what was saved late](bugs/late-pack-costs-only-the-conflicts-that-it-has-won.md). After a hold it does that whenever the file has changed, and changes to several files wait meanwhile.

**And it comes at once.** The checkpoint's cost for each edit is steady, as the next one waits in proportion. But it [held the lock of all files](bugs/saving-a-crowded-file-stops-no-other.md) for a time that follows the conflicts. That was found by reading.

## The changes

| Change | Measure | Before | After |
|---|---|---|---|
| Outlines are sent as they are kept, and the client numbers their sources | The mean processor time of the probe's read of outlines, over all files | 86 ms | 28 to 38 ms |
| A late pack reads only the conflicts that name its operations | Share of the thawed node in the next 15 s, with the cheaper outlines in both | Over 6.8% | About 2% |
| A list of one's own has an index by author | Nodes' time for an empty list, beside 6,000 and 60,000 | 1.4 and 27 ms | 0.3 and 0.4 ms |
| Lines lead to the decisions and copies that met them, and the held edits that may be copies are in that index | A second undo of an edit from before those conflicts | 50 and 370 ms | 10 and 70 ms |
| A late decision takes pages of 1,024 edits, sorted by hash | The most pages for one search | 2,048 | About 130 |
| A search by id seeks its spells: ends by id, and the others by length | Spells passed, at a cut that is 1,000 and 100,000 packs old | 2,000 and 200,000, by the code | The same for both, by a test |
| Two versions of a track are compared by the nodes that they do not share | Look-ups | One walk through both | Those of the difference |
| The checkpoint holds no lock for long, and has a task of its own | Not timed | | |

The fourth row also has the gain of the fifth. **The nodes' whole time for an operation did not change measurably:** 2.9 ms before, and 2.5 and 2.7 after.
`reduce/src/steps/tests.rs` counts the look-ups of these reads beside 200, 2,000 and 20,000 conflicts.

In the next run at full size, which also had the budget and the new caches, the hot file's three nodes mostly took 3.0 to 3.5 of their 8 cores in the first 13 minutes, and one of them 4.0 in the last of those, beside 9,000 open conflicts each. That was about as much as other nodes took.

**The index by author is the readers'.** Who is in a conflict's way changes with every edit near it, so to keep that index while reducing would tax each edit for a list that few ask for.
A reader compares its version of the conflicts with the last reader's, which costs what has changed between them. The index holds on to that version, so a checkpoint drops it.

**Threads are written while reducing,** as an index that readers build would cost its first reader the whole history. Only a decision or a copy pays, with a change to a few records.
Lists of such edits in each writer's record would have grown for ever beside a line that stays. So the record has only the newest, and each leads to the one before.

## What was not done

| Option | Why not |
|---|---|
| Have the region's other nodes serve the file's reads | Each would have to reduce it too, which is an eighth of the node, and no profile showed a read that needs it |
| Page the outlines, or lower their bound | The load's comparison of regions would check less |
| Put held edits out of the checkpoint | By an estimate it would be half as large, and a restart would look up each one |
| Put edits out of memory between checkpoints | After a crash, a track that is made again would meet records from a state that it never had |
| Add a checkpoint's rows before it is installed | If another is installed first, they hide that one's records |

## Wrong guesses

- We took the load's probe for the one that reads all outlines. It does so every few seconds, and a node that mends does so without a pause.
- We took an undo's search to follow the open conflicts. It follows the edits since the one that is undone: a fresh undo cost the same beside 6,000 and 60,000.
- We first had searches at one cut share their findings with no turns. Eight at once then each looked at most files.

## What is left

- **A read of all outlines and a digest still follow the conflicts,** as they cover them all. Beside 50,000 the answer has about 17 MB, by an estimate.
- **The first decision or undo at an old place** reads up to 65,536 edits for its pages. That took about a second.
- **The first list of one's own** after a start works out who is in each conflict, as it did before. After each checkpoint it sorts them again.
- **A keep reads the whole file as its contenders had it.** That is a rewind, and took 4 to 6 ms a call and 3 to 4% of the nodes' time.
- **Old versions are freed under the file's lock.** The last from before a checkpoint takes all that was put out of memory with it. Not timed.
