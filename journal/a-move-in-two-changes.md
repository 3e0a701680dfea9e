# A move in two changes

## The problem

Two scripts showed what [asking who has cut a line](who-cut-a-line.md) could not tell. A line that was cut from one file, and pasted into another in a second change, went with a keep against the paste.
And a held paste was doubled if its cut had been displaced, or undone and its marks written over. A branch did the same.

## Between files

| Option | Why not, or what it costs |
|---|---|
| A paste names its cut | It needs a writer with a memory, which HTTP lacks. And a keep against the *first* of the two finds nothing: code is often pasted first, and cut when that works. |
| Follow the operation's parent, which is the session's last | The same, and each run of the command line is a new session |
| An index of removed texts by author | Every edit would pay, and the question still goes to every node |
| Read the rival author's log for every keep | A search, summaries and look-ups on every node of the region, and then other files' hunks |
| **Read it only if the contested hunk looks like an end of a move** | Chosen. Such a hunk adds over twice as many lines as it removes, or the reverse. The sides show that with no read. |

It reads that key's 4 changes before and 4 after, or 8 of its works on a branch, of at most 32 files each. So the cost follows neither the open conflicts nor any file's history. What it finds goes into the same tally as a move in one change.

We first read 8 on each side, in two searches or more. On one node that did not show. On 48 it took 38 of the nodes' 128 busy cores, and [the peak fell behind](where-the-time-goes.md): each search goes to every view of the region, and a third of that load's decisions make one.
Now one short page serves a prompt decision, and a late one bisects the time since. With 2 on each side that took 12 to 15 cores when calm, and twice that while deciders were late.
A test has a move with three changes in between, so the release reads 4. That was not measured at full size, and costs more.
The bisection first gave up after 12 pages. A second reader showed that a pause and then a burst of changes used those up, so that a line was doubled in silence. It may now take 200.

One author's changes often share a line by chance. So the other hunk must have most of the contested one's lines, or be a bare cut or paste that lies wholly within it. A repeated line is quoted and not refused, unless the two hunks are exact opposites.

## A paste whose line is back

The marks beside the line were the wrong evidence, as a race leaves none. The paste's author knows best: the node now looks through that author's last 8 edits of the file, within 512 of all, for one that removed a line which stands.
That also works beside equal lines, where it asks for a bare cut. A branch has the same rule, and needs no read for it.

## The numbers

| | Before | After |
|---|---|---|
| Refused of 346 decisions from this project's history, on main | Not run | 1 |
| `not_taken` beside decisions in `fleet`, seeds 1 to 3 | 72 of 744, 48 of 809, 59 of 848 | 68 of 743, 58 of 859, 59 of 948 |
| The same in `peak`, seed 1 | 2 of 94 | 6 of 139 |
| Planned stories that go wrong, of the first 100,000 | 32 | 19 |

For the history, one key landed 700 commits in order, so that each had real neighbours. The held edit was the next change of one of a commit's files, and was tried with a keep and with `--all`.
The loads ran side by side on four busy cores, each on one node, for 20 s at 400 operations a second, with 150 to the hot file. The later build was less optimised.

## What the stories showed

| Cause | Now |
|---|---|
| The rival had been undone, and another change then took the line to another file. The rival's side still seemed to explain why it was gone. | Refused |
| The held author's clock was behind that of a line's writer, so the line could not have been read | Refused. The order of saving counts too. |
| An undo brought back a line of which a decision had placed an older copy | Quoted |
| An undo brings back a line that was pasted and then moved on to another file | Quoted: see [below](#what-a-second-reader-found) |
| A keep replaces an earlier keep, and a removal which that had overruled counts again | As before. The result is the file that the earlier keep would never have touched, and the side shows it. We think the test asks too much, and have left it as it is. |
| Two equal removals, of which one was half of a move that is undone. The other is then kept. | The same: its author chose to be without the line |

Seven of the 19 are that keep, and two those removals. Three are that undo or like it, and seven have causes of their own and no script.

**The count flatters.** Those were the stories that we read. With the dice drawn another way, 51 of 100,000 others went wrong. The commonest was the undo that has a script, and most of the rest had a clock that went back.

## What a second reader found

| Found | Now |
|---|---|
| A key that is renewed between the cut and the paste signs them under two grants, and only one was searched. The keep lost the line. | All grants of the key are searched, on main and on a branch. That is one more call where the log is read. |
| An undo of a cut doubled a line that had been pasted and moved on to another file, on a branch too | The undo asks the file's node who has removed an equal line, as a keep does, and quotes it if that change wrote it elsewhere. It is one more call for each file with later work. |
| A held side had another's paste, and both the cut and the paste were then undone. The keep doubled the line. | Refused. Texts that a side brings back are now in doubt, as those that it adds were. |
| A keep against a keep takes out a line that both the file and the kept author had | Open, with a script. The side shows it, but the count should refuse it. To do so would refuse many keeps in a busy file, and that cost was not measured. |
| A cherry-pick and its original that are pushed at once both land | Open, with a script |

Of 40,000 stories that nobody had read before, 17 went wrong, and 13 do with these fixes. Refusals rose from 3,342 to 3,346 of about 30,400 decisions. The fixes were chosen by those stories, so the gain flatters.

## What it does not catch

- A cut and a paste in different files by two keys, or over 4 changes apart on main, or where the contested edit replaces about as many lines as it writes. Those are taken for a removal and a new line.
- A cut on main whose paste is on a branch, or the reverse.

## A refusal that did not come again

One run of the history check beside the benchmark broke `errors_are_retryable`, as keeps were refused as ambiguous. Its record was not kept. Six more runs of that build, four of them with its seed, broke nothing.
The check's agents write unique lines and move none. Of 6,781 such decisions by the planner, the count refused none, so that is unlikely to be the cause.
A held change that is built on another is refused by design, and the check does not allow for it. That is a guess, so the check is unchanged.
