# No search in a decision

## The problem

A search of the log asks every view of a region, then stores for summaries, then views again to locate them. On 48 machines that was 41 calls. In [the last full runs](the-last-full-runs.md) such searches took 10 to 30 busy cores, and more when deciders were late.

We put all of that down to the keep's look for [the other end of a move](a-move-in-two-changes.md). That was wrong. With that search gone, `peak` still made 129 of them beside 22 such looks.
The rest came from `outcome`. For an edit that a decision has settled, it searched for all undos of the last hour, as one may hold the edit again. An author whose decision comes too late asks for just that, so lateness fed itself.

## The options

| For the other end | Why not, or what it costs |
|---|---|
| Look only for bare cuts and pastes, or longer ones | The load's hunks are bare insertions of one line, and so is a moved line. It would lose lines. |
| The paster's client names the cut, or signs a sketch of what it removes | A cut may come after its paste, and HTTP has no memory. Every edit would pay, in stored bytes. |
| Show from the file's own history that the author was nowhere else | One key may have several sessions |
| **List each change in its author's shard too** | Chosen. One more piece and one row of about 55 bytes for each change in a region. The halving of a late decider's time is now a few local scans. |

| For the undos | Why not, or what it costs |
|---|---|
| Every view notes the repository's last undo | It helps only where nobody undoes anything |
| **A file's view notes that file's undos** | Chosen. One small call, and the search only if there is one. |

## The numbers

Six nodes in three regions ran `peak` for 20 s, with two thirds of it on the hot file, on two busy cores. So these are counts, and the runs differ in how late they were. About half of the decisions keep a held edit.

| Build | Decisions | Too late | Searches of the log | Calls to one node in their place |
|---|---|---|---|---|
| Before | 1,573 | 437 | 169 | |
| With the author's shard | 1,325 | 646 | 129 | 22 |
| With the file's undos too | 861 | 259 | 2 | 7 and 101 |

In the stories of real functions, a keep on main took 3.0 calls, of which 0.88 were searches. It now takes 2.1, and no search. A test in the simulator holds a late keep and its outcome to 14 calls between the 16 nodes of a region.

## What is left

- The author's nearest changes to other files are still fetched, and their hunks read where those could be the cut. That is at most eight changes, however large the region or late the decider.
- A file that has had an undo within an hour of an edit still costs that edit's `outcome` a search.
- A keep on a branch still searches that branch's log, about three times.
