# The gate and the queue

Nothing could stand between an agent and the tree. `land --if-unchanged` did not fill the gap: with 30 agents and tests of 2 s, 12 of 332 tested changes landed.
A client's word cannot protect a path, since any key can post a signed operation. So the nodes must judge a merge, and main must not pay for that.

## The choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What says that a change is a merge | The change itself lists its branches. | An operation for each branch, and a label. That costs a signature each, and leaves merges that no claim has. |
| What keeps work from being merged twice | Two attempts at the same work are rivals, so the younger waits, and its gate finds the work merged. | The gate refuses while another is pending. Then both may withdraw, and must pause at random. |
| Which review is the latest | Each act has a number above those that its author has seen. | Stamps. A rejection from a slow clock would not count. |
| Who may review, if a rule names nobody | A key that may write the paths on main. A person and their agents count once. | Every key. Whoever can grant keys could then approve any number of times. |
| How a view finds a branch's state | Rows by descending number, and the lowest number that is open. A read stops there. | Rows in the order of arrival. A review may come before its work, so two views would differ. |
| What a write costs beside rules | One look-up for each file that has never had a guarded path | Reducing the file's name track each time, as for a key that is limited to paths |
| A bundle that is imported | It is held against the rules, unless its admin overrides them. | Trusting it as history. Anyone can make a bundle, and no gate has seen its merges. |

Only the chosen ones were built. The others were ruled out by reasoning.

## What the simulator found

In 1 of the first 200 runs, a cut had an unreviewed line in a protected path. The line came from a plain edit of main.
Our reading is that a merge had moved the file out, so the edit was rightly admitted, but nothing made its pack rest on that merge. Now it does, for any file that has ever had a guarded path.
The next 1,000 runs had no such line. Other changes had come in meanwhile, so that seed no longer replays the same run.

It also found that submitting a branch whose edits cancel out gave an error about the form of claims.

Two checks were wrong. That of lists took for granted that no list is deleted: an entry that races a delete waits in that conflict.
And a refused write may be an earlier one that was not confirmed, so the check goes by the path that the refusal names.

## What a user's trial found

About 60 writes were aimed at a protected path or made with a key for branches: lands, decisions, undos, moves, imports, and changes signed before the rule. None got in. These did go wrong:

| What | Fix |
|---|---|
| An agent that may grant keys wrote a branch under a key of its own making, approved it and merged it. | Where a rule names no reviewers, keys that one agent may hold do not approve for each other. A person still approves their agents' work, as that is the usual review. |
| `branch` said that nothing was needed where the gate refused a move into a rule's paths, or room for a file that waits. | Both are needs, of the kind `path`. Code that made the second a conflict of the branch was never called, and is deleted: that conflict is main's to decide. |
| A repeated `submit` failed if the first had landed with no answer, in every client that keeps no outbox. | The client remembers which work that was. Answering every repeat with the merge would hide that someone submits a branch on which they have landed nothing new. |
| For HTTP, a node laid and searched branches on the threads that answer requests. | For a search, and above 128 KiB, the thread first hands its tasks to another. The gain was not measured. |

[`fleet-merges-through-faults.py`](../checks/bugs/tests/branches/fleet-merges-through-faults.py) found no fault. Its first two full runs merged 365 and 247 branches, with global and regional placement.

## The queue's rate

`benches/branches.py queue --branches 6000`, on three nodes with round trips of 60 to 150 ms, 20 protected directories, tests of 1 s, and 6 branches at fault.
Each is one run that empties a backlog, on a machine with two to three times as much other work as it had cores.

| Queues | Merges a second | Changes | The nodes' time for each branch |
|---|---|---|---|
| 20, with 4 jobs each | 241 | 37 | 2.3 ms |
| 1, with 8 jobs | 91 | 22 | 2.1 ms |

One queue takes three to four rounds to find each branch at fault, and merges little meanwhile. A round also reads, tests and merges in turn. Neither has been profiled.

## What trying it as a user found

| Find | Outcome |
|---|---|
| A pass still counted after a failure on the same states, as the gate read only the tests that a merge names | The gate also reads the failures of the last branch. The latest run counts, and a failure wins a tie, as a rejection does. A queue numbers its pass above all that it has seen. |
| A key that is only for branches could close anyone's | Admission looks up who signed each work that the `Close` lists. |
| In a copy on a branch, `digest`, `watch`, `resolve`, both imports and `git export` used main | They are refused. |
| An approval outlives a move of the directory | Kept. The gate judges the paths where the files end up, and a move into a protected path is itself refused or reviewed. |
| A person could approve her own lines, once her agent had picked them or moved them in | She counts as an author if her own agent brings them into the rule's paths. Counting every credited writer would bar whoever had imported a file from approving a reordering there. |
| An undo was at first exempt from that, by a label, which `pick --label` could set too | No work is exempt. The gate has no history in which to check that a line was there before. So if her own agent's undo puts back her lines, someone else must approve. |
| A key that is limited to paths could close anyone's branch. It could also edit or undo any file that only a branch has, as no view knows that file's path. | It closes only its own work, and admission reads such a path from the work that created the file. |
| A test could read its queue's environment and open files | The queue makes itself undumpable, so a key that comes through a pipe is out of reach. Landlock or a mount namespace could hide a key file, but either breaks tests that use `sudo`. Neither was built. |
