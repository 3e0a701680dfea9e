# One budget for the past

## The problem

[Every run at full size](the-last-full-runs.md) fell behind by some work that grew dearer the later it was. Each cure added a class of turn or a kind of rest, until there were fourteen and four. A review found what they had in common:

- They counted jobs, and a job took a millisecond or many seconds.
- All shared one queue of 32 places with trials and with the check before a save, first come first served.
- Their waits shrank the door's window, and their calls filled it. So late reads shut out cheap new edits.
- Calls from other nodes had no key, so nothing could share them out.
- A job ran to its end whatever became of its caller, and gave up its turn before that.

It showed on two cores. While one person's 300 agents searched, another's `log` took 10 to 25 s.

## The design

A call gets a rank and a party where it enters the cluster. A task-local value takes those through the node, and nine more bytes take them to other nodes. A landing's calls have none.
Each rank has its own places, a fair queue by processor time, and a share of the cores that binds only while requests queue. [Requests](../docs/requests.md#slow-work) has the rules.

It replaced eight classes of turn and all four rests.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who says what a step is for? | The call | Each of 29 callers. The same code serves a decider, a watcher and the node's own hold of a late edit, and cannot tell which. |
| One account, or a share for each rank? | A share for each, in one table | One account with deciders first. A flood of reads at old cuts would then starve every other sponsor's `log`, and one long checkout's debt would hold up deciders. |
| How much for deciders? | Half, and only while the cores are full | A fifth, as for the rest. Conflicts would pile up, and each makes the next decision dearer. |
| When is a read refused? | Before its first step | At any step. The fair queue makes later steps wait longest, so it would refuse just those that had done the most. |
| Where does a step stop? | Between two files | Between two links. A replay that is finished is kept, and one that is stopped is made again. |
| Memory before the step, or after? | After | Before. Those who only waited filled half of the memory for work. Where a call needs its memory throughout, sponsors take turns for that too. |

None of the second column was built. The reasons are from reading, and from the runs that each earlier cure has in this journal.

## What it gained by itself

| | Before | After |
|---|---|---|
| Another sponsor's `log`, beside 300 searching agents on two cores | 10 to 25 s, or refused | 0.1 to 0.2 s, in which one to three searches end |
| Their checkout of one directory | 5 s | 0.1 s |

Both are from one run on a crowded machine.

## What went wrong

The first queue gave a sponsor with one call in hand half the time of one with many. It did not wait between two of its steps, and so lost what it was owed each time. It now keeps up to 100 ms of that.

## What it costs

A read that is not a landing's has its sponsor looked up. A step reads its thread's clock twice, and takes its rank's lock twice.
Checkouts, lists and searches share three quarters of the cores on a calm node. Each had up to half before, so one alone is quicker and a mixture is slower.

## One test for the whole kind

`crates/view/tests/view/ages.rs` makes 17 calls at a cut that is 1, 10 and 100 units old. A unit is some work of each kind on other files. It counts the links read, the files looked up, and the entries gathered under a lock.

At its first run, five grew. Two were about one directory, and are now flat for a directory of up to 1,024 files:

| Call | Links; files; entries at 1 unit | At 100 | Now |
|---|---|---|---|
| A directory's conflicts, exactly | 26; 15; 1 | 2,006; 1,005; 1 | Flat |
| A directory's news, where no notices are stored | 0; 14; 6 | 0; 1,300; 501 | Flat |
| An author's conflicts, exactly | 33; 9; 8 | 2,904; 702; 701 | About the same |
| All conflicts, exactly | 33; 9; 6 | 2,904; 702; 501 | The same |
| A page of all changes | 1; 29; 18 | 0; 1,614; 1,602 | The same |

The last three are about every file. The test names them, and holds them to growing in proportion. They rank as reading, and stop at the next file once their caller has gone.
An exact list looks at the files of every claim since its cut, though most began after it. To leave those out, a view would have to remember when each claim began.

The test does not count spells, pending claims or stored notices, nor a file's own history.

## Late packs, and a heal

The review suspected that holding late edits was what stopped all landings at a `regional` heal. It read every contested file for each late stream, and began again after any error. It now reads each file once, and only for the streams that have changed it.

That was not the cause. We cut a region off for 40 s, with six nodes and their load on four overloaded cores. At the heal, the regions' views lacked 8,000 to 10,000 packs each, and each region landed next to nothing until it had applied most of those, in 5 to 9 s.
By reading, an edit is checked against all that every group in reach has acknowledged, so it waits for that backlog. To land meanwhile, a node would have to take the other side for cut off until it has caught up, and what had landed there could be displaced for that much longer. That is not done.
